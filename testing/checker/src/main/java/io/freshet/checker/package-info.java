/** The fault checker's command, and the order of a run. It knows Freshet only as its clients and operators do. */
@NullMarked
package io.freshet.checker;

import org.jspecify.annotations.NullMarked;
