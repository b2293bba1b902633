package io.freshet.cli.backup;

import java.io.Console;
import java.io.FilterInputStream;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import me.tongfei.progressbar.DelegatingProgressBarConsumer;
import me.tongfei.progressbar.ProgressBar;
import me.tongfei.progressbar.ProgressBarBuilder;
import me.tongfei.progressbar.ProgressBarStyle;
import org.jspecify.annotations.Nullable;

/** A bar for each pass over a backup's bytes: redrawn on a terminal, and elsewhere a line now and then. */
final class Meter {
    private static final int WIDTH = 79;
    private static final int UNKNOWN = -1;
    private static final Duration QUIET = Duration.ofSeconds(10);

    private final PrintWriter out;
    private final boolean isTerminal =
            Optional.ofNullable(System.console()).filter(Console::isTerminal).isPresent();
    private final Set<String> read = new HashSet<>();
    private @Nullable ProgressBar bar;
    private volatile long shownNanos;

    Meter(PrintWriter out) {
        this.out = out;
    }

    /** It also adds the bytes to {@code size}. */
    synchronized OutputStream counting(OutputStream to, AtomicLong size) {
        ProgressBar own = bar == null ? begin("Writing", UNKNOWN) : bar;
        return new FilterOutputStream(to) {
            @Override
            public void write(int value) throws IOException {
                write(new byte[] {(byte) value});
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                to.write(bytes, offset, length);
                size.addAndGet(length);
                own.stepBy(length);
            }
        };
    }

    /** A file that is read again begins another pass. */
    synchronized InputStream counting(InputStream from, String name, long total) {
        ProgressBar own = bar == null || read.isEmpty() || read.contains(name) ? begin("Reading", total) : bar;
        read.add(name);
        return new FilterInputStream(from) {
            @Override
            public int read(byte[] into, int offset, int length) throws IOException {
                int count = from.read(into, offset, length);
                own.stepBy(Math.max(0, count));
                return count;
            }
        };
    }

    synchronized void end() {
        if (bar != null) {
            bar.close();
            if (isTerminal) {
                out.println();
            }
        }
        bar = null;
        read.clear();
    }

    private ProgressBar begin(String task, long total) {
        end();
        shownNanos = System.nanoTime();
        ProgressBar next = new ProgressBarBuilder()
                .setTaskName(task)
                .setInitialMax(total)
                .setUnit(" MiB", 1 << 20)
                .showSpeed()
                .setStyle(ProgressBarStyle.ASCII)
                .setUpdateIntervalMillis(200)
                .setConsumer(new DelegatingProgressBarConsumer(this::draw, WIDTH))
                .build();
        bar = next;
        return next;
    }

    /** A log gets no line of a pass that is soon over. */
    private void draw(String line) {
        if (isTerminal) {
            out.print("\r" + line);
        } else if (System.nanoTime() - shownNanos > QUIET.toNanos()) {
            shownNanos = System.nanoTime();
            out.println(line);
        }
        out.flush();
    }
}
