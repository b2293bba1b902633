package io.freshet.dataflow.operator;

/** An operator that holds back some of its output until its input is whole. */
public abstract class DeferringOperator extends Operator {
    /** Gives what was held back. It is called once the input is whole for this step, and must be cheap when idle. */
    public abstract void flush();
}
