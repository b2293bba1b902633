/** What capture and a connector say to each other. Nothing here blocks, or belongs to a thread. */
@NullMarked
package io.freshet.connect.api;

import org.jspecify.annotations.NullMarked;
