/**
 * Signed rows in runs that never change, on the heap or in files, each with its own indexes.
 *
 * <p>A run's rows are in the order of their places. An index holds each row's key and place, and no more of it. Counts add up in
 * any order, so a relation is the sum of any number of runs, and any of them can be merged. Any thread may read a run.
 */
@NullMarked
package io.freshet.mirror.runs;

import org.jspecify.annotations.NullMarked;
