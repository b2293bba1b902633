package io.freshet.bench.drive;

/** The run can't go on. The message is one line that says why. */
public final class BenchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public BenchException(String message) {
        super(message);
    }

    BenchException(Throwable cause) {
        super(cause.getClass().getSimpleName() + ": " + cause.getMessage(), cause);
    }

    public static BenchException of(Throwable cause) {
        return cause instanceof BenchException same ? same : new BenchException(cause);
    }
}
