package io.freshet.consensus;

import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.UnsynchronizedAppenderBase;

/** MicroRaft logs the exceptions that it swallows. This lets the simulation on the same thread fail on them. */
public final class LoggedErrors extends UnsynchronizedAppenderBase<ILoggingEvent> {
    private static final ThreadLocal<String> LAST = new ThreadLocal<>();

    @Override
    protected void append(ILoggingEvent event) {
        LAST.set(event.getFormattedMessage());
    }

    static void failOnAny() {
        String error = LAST.get();
        if (error != null) {
            LAST.remove();
            throw new AssertionError("MicroRaft logged: " + error);
        }
    }
}
