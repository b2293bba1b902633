package io.freshet.worker.exchange;

import io.freshet.store.publish.RangeOutput;

/** A piece of one slice's output. Slices are numbered through the whole run. */
public record SliceOutput(int slice, RangeOutput piece) {}
