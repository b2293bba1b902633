/**
 * Statements that have been parsed and planned, kept so that a repeated one is neither.
 *
 * <p>Each loop has one cache for all its sessions. A plan is used only with the very catalog that it was made from.
 */
@NullMarked
package io.freshet.gateway.statement;

import org.jspecify.annotations.NullMarked;
