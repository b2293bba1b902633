package io.freshet.dataflow.state;

/** A range's file doesn't hold what was written to it. The range can't go on, but one that is built anew can. */
public final class DamagedState extends RuntimeException {
    private static final long serialVersionUID = 1;

    DamagedState() {
        super("a file of its state is damaged");
    }
}
