package io.freshet.dataflow.operator;

/** The clock was set back over rows that a threshold had forgotten. Its dataflow can't go on, nor can any checkpoint of it, but a new fill can. */
public final class TimeWentBack extends RuntimeException {
    private static final long serialVersionUID = 1;

    TimeWentBack() {
        super("the clock was set back over rows that it had let go");
    }
}
