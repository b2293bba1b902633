package io.freshet.cli.node;

import ch.qos.logback.classic.pattern.ThrowableHandlingConverter;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import io.freshet.core.SqlException;
import java.io.IOException;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.Set;

/**
 * Writes a failure's stack trace without the messages that may quote a row or a password. A library's often do, as in
 * {@code For input string: "..."}, and so do errors that are meant for a client.
 */
final class SafeTrace extends ThrowableHandlingConverter {
    @Override
    public String convert(ILoggingEvent event) {
        return event.getThrowableProxy() instanceof ThrowableProxy proxy ? describe(proxy.getThrowable()) : "";
    }

    static String describe(Throwable failure) {
        StringBuilder text = new StringBuilder();
        Set<Throwable> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        for (Throwable cause = failure; cause != null && seen.add(cause); cause = cause.getCause()) {
            text.append(seen.size() > 1 ? "Caused by: " : "")
                    .append(headline(cause))
                    .append('\n');
            for (StackTraceElement frame : cause.getStackTrace()) {
                text.append("\tat ").append(frame).append('\n');
            }
        }
        return text.toString();
    }

    private static String headline(Throwable failure) {
        String kind = failure.getClass().getName();
        if (failure instanceof SqlException error) {
            return kind + ": SQLSTATE " + error.state().code();
        }
        return isSafe(failure) ? failure.toString().replaceAll(Logging.CONTROL_CHARACTER, " ") : kind;
    }

    /** The JVM's and the system's messages hold no data, nor do ours, unless they merely repeat a cause's. */
    private static boolean isSafe(Throwable failure) {
        if (failure.getCause() != null && failure.getCause().toString().equals(failure.getMessage())) {
            return false;
        }
        StackTraceElement[] frames = failure.getStackTrace();
        return failure instanceof IOException
                || failure instanceof VirtualMachineError
                || failure instanceof LinkageError
                || failure instanceof NullPointerException
                || failure instanceof IndexOutOfBoundsException
                || failure instanceof ClassCastException
                || (frames.length > 0 && frames[0].getClassName().startsWith("io.freshet."));
    }
}
