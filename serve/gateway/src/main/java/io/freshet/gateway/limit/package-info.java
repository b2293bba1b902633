/**
 * What keeps clients from overrunning a cluster: the memory that all of a gateway's sessions share, and the pace of
 * commits to a source whose views can't keep up. Any thread may use what is here.
 */
@NullMarked
package io.freshet.gateway.limit;

import org.jspecify.annotations.NullMarked;
