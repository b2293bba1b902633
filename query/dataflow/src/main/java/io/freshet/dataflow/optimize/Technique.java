package io.freshet.dataflow.optimize;

/** The optimisations that can be left out, so that tests can compare answers and benchmarks costs without them. */
public enum Technique {
    /** Plans that differ only in constants run as one. */
    FAMILIES,
    /** Joins that need a relation by the same key store it once. */
    SHARED_INDEXES,
    /** Rows are aggregated before they are joined or exchanged. */
    EARLY_AGGREGATION,
    /** An aggregate's groups hold the rows that they are joined with. */
    GROUP_JOINS
}
