package io.freshet.worker.checkpoint;

import io.freshet.controller.placement.SavedRange;
import io.freshet.controller.protocol.PackedViews;
import io.freshet.store.rows.RowDigest;
import java.util.Map;

/**
 * What a checkpoint is of. It is written last, so a checkpoint without one was never finished.
 *
 * @param definitions those that its dataflow was compiled from, some of which may have been dropped since
 * @param heapBytes the memory that loading it takes
 * @param digests of the whole run's views; only range 0 has them
 */
public record Manifest(SavedRange saved, PackedViews definitions, long heapBytes, Map<Long, RowDigest> digests) {}
