package io.freshet.dataflow;

import io.freshet.core.row.RowBatch;

/**
 * Part of one range's change to a view. Only the sum over all parts and all ranges is meaningful.
 *
 * @param rows changes to the view's rows
 * @param errors changes to its errors, as rows of one ERROR value; the view fails while it has any
 */
public record ViewDelta(long viewId, RowBatch rows, RowBatch errors) {}
