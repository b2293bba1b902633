/**
 * One node as a process: which class plays which role, and where its log goes.
 */
@NullMarked
package io.freshet.cli.node;

import org.jspecify.annotations.NullMarked;
