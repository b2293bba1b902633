package io.freshet.dataflow.graph;

/** A column of each side that must be equal. With {@code nullsMatch} it is IS NOT DISTINCT FROM. */
public record JoinKey(int left, int right, boolean nullsMatch) {}
