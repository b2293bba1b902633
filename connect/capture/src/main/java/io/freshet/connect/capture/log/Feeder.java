package io.freshet.connect.capture.log;

/** What fills the log during one leadership, through its {@link Intake}. It is called on the group's loop. */
public interface Feeder {
    /** A verdict waits until the log reaches this position and {@link Intake#witnessed} is called with this ticket. */
    void want(long ticket, long position);

    /** The leadership has ended. */
    void stop();
}
