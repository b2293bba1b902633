package io.freshet.dataflow.operator;

import io.freshet.dataflow.state.StateStore;

/**
 * What the operators of one range share.
 *
 * @param checkpoint run for each chunk that an operator makes from nothing or from its state; it may throw
 */
public record Workspace(StateStore store, Results results, Runnable checkpoint) {}
