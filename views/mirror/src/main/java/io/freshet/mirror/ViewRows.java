package io.freshet.mirror;

import io.freshet.core.Moment;
import io.freshet.core.row.RowBatch;
import java.util.List;

/**
 * The answer to a read.
 *
 * @param moment what the rows reflect, restricted to the view's sources
 * @param rows each distinct row once, with its number of copies, in batches of modest size. A batch may be computed each time
 *     that it is asked for, so go through them once.
 * @param ownBytes the memory that is held for this answer alone
 */
public record ViewRows(Moment moment, List<RowBatch> rows, long ownBytes) {}
