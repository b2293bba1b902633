/**
 * Runs Nexmark's queries on Freshet's dataflow and on Flink SQL in turn, in one process, and checks both against DuckDB.
 *
 * <p>Both are spared everything but computing. The events are in memory in each engine's own form, with only the columns
 * that the query reads, and results only add up to a checksum. The first third of the events warms each engine up.
 */
package io.freshet.flink.nexmark;
