/**
 * The tables that the log builds, the same on voters and replicas. They need no schema: rows are stored under the
 * canonical keys that the log gives them.
 *
 * <p>No step takes time in proportion to a table or a transaction. A big transaction is published as a layer over its
 * tables, and is merged into them, as indexes are built, a page at a time. The state belongs to one loop; its images
 * may be read on any thread.
 */
@NullMarked
package io.freshet.source.state;

import org.jspecify.annotations.NullMarked;
