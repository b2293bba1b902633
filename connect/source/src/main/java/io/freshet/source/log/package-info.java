/**
 * A source's committed log: what the voters agree on, and what replicas keep on disk. Every copy holds the same
 * entries under the same sequence numbers, so a read can move from one copy to another. Entries are immutable, and
 * may cross threads.
 */
@NullMarked
package io.freshet.source.log;

import org.jspecify.annotations.NullMarked;
