/** Holds what clients saw against the promises. Clients report from their own threads. The judge and each source's log have a thread each. Memory is bounded: only recent history is kept. */
@NullMarked
package io.freshet.checker.judge;

import org.jspecify.annotations.NullMarked;
