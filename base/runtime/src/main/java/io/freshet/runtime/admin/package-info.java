/**
 * How commands ask a node for its status, and inject faults into a cluster that allows them.
 */
@NullMarked
package io.freshet.runtime.admin;

import org.jspecify.annotations.NullMarked;
