package io.freshet.runtime.real;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** Injects a shortage of CPU: a child stops and wakes this process ten times a second, until its input ends. */
final class CpuThrottle {
    /** {@code read} ends with over 128 when its time is up, and otherwise its input has ended. */
    private static final String SCRIPT = """
            trap 'kill -s CONT $PPID' EXIT
            nap() { read -rt "$1"; (($? > 128)); }
            while nap "$0" && kill -s STOP $PPID && nap "$1"; do kill -s CONT $PPID; done""";

    private int percent;
    private @Nullable Process child;

    /** Lets the process run for this share of the time. 0 ends the fault. */
    synchronized void set(int newPercent) {
        if (newPercent == percent) {
            return;
        }
        percent = newPercent;
        try {
            if (child != null) {
                child.getOutputStream().close();
            }
            child = percent == 0
                    ? null
                    : new ProcessBuilder("bash", "-c", SCRIPT, seconds(percent), seconds(100 - percent)).start();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String seconds(int millis) {
        return Double.toString(millis / 1000.0);
    }
}
