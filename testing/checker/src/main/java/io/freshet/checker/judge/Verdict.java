package io.freshet.checker.judge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedWriter;
import java.io.IOException;
import java.io.OutputStreamWriter;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.EnumMap;
import java.util.Map;
import java.util.zip.GZIPOutputStream;

/** How often each promise was checked and broken, and the record of the run that shows it. */
public final class Verdict implements AutoCloseable {
    /** One wrong row is seen by every client at every frontier, so only the first few of a kind are printed. */
    private static final int PRINTED_IN_A_ROW = 3;

    private final PrintWriter out;
    private final PrintWriter record;
    private final Tally tally = new Tally();
    private final Map<Promise, Long> checked = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> broken = new EnumMap<>(Promise.class);
    private final Map<Promise, Long> recent = new EnumMap<>(Promise.class);

    public Verdict(Path recordFile, PrintWriter out) throws IOException {
        this.out = out;
        this.record = new PrintWriter(new BufferedWriter(
                new OutputStreamWriter(new GZIPOutputStream(Files.newOutputStream(recordFile), true), UTF_8)));
    }

    /** Describes a broken promise. */
    public interface Evidence {
        String describe();
    }

    /** Counts one check, and returns {@code holds}. */
    public synchronized boolean check(Promise promise, boolean holds, Evidence evidence) {
        checked.merge(promise, 1L, Long::sum);
        if (!holds) {
            broken.merge(promise, 1L, Long::sum);
            String line = "BROKEN " + promise + ": " + evidence.describe();
            if (recent.merge(promise, 1L, Long::sum) <= PRINTED_IN_A_ROW) {
                announce(line);
            } else {
                note(line);
            }
        }
        return holds;
    }

    public void broken(Promise promise, String evidence) {
        check(promise, false, () -> evidence);
    }

    /** Adds a line to the record. */
    public synchronized void note(String line) {
        record.println(Instant.now() + " " + line);
    }

    /** Adds a line to the record, and prints it. */
    public synchronized void announce(String line) {
        note(line);
        record.flush();
        out.printf("%tT.%<tL %s%n", System.currentTimeMillis(), line);
    }

    public Tally tally() {
        return tally;
    }

    /** What was broken since the last call. */
    public synchronized Map<Promise, Long> takeRecent() {
        Map<Promise, Long> taken = new EnumMap<>(recent);
        recent.clear();
        return taken;
    }

    public synchronized Map<Promise, Long> checked() {
        return new EnumMap<>(checked);
    }

    public synchronized Map<Promise, Long> violations() {
        return new EnumMap<>(broken);
    }

    @Override
    public synchronized void close() {
        record.close();
    }
}
