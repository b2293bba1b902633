package io.freshet.connect.sinks;

/** A holder's leave to write, which a target asks for just before each commit. Any thread may call it. */
@FunctionalInterface
public interface Permit {
    boolean isValid();

    default void require() throws TargetException {
        if (!isValid()) {
            throw new TargetException(
                    TargetException.Kind.MOVED, "the controller has not confirmed that the sink runs");
        }
    }
}
