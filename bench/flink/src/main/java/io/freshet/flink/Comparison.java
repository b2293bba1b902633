package io.freshet.flink;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.freshet.bench.data.Workload;
import io.freshet.bench.verify.History;
import io.freshet.bench.verify.Oracle;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;

/** Arguments: the folder of a Freshet run, how many of its commits to give Flink, and any Flink settings. */
public final class Comparison {
    /** The part of the commits that only warms Flink up. */
    private static final double WARM_UP = 1.0 / 3;

    private static final int QUIET_MILLIS = 1000;
    private static final double QUIET_CORES = 2;
    private static final int MOST_SETTLING_SECONDS = 60;

    /** A reading of the clock, this process's CPU time, and the commits that Flink has taken. */
    private record Mark(long nanos, long cpuNanos, long commits) {
        static Mark now(long commits) {
            return new Mark(System.nanoTime(), Jobs.cpuNanos(), commits);
        }

        double secondsSince(Mark start) {
            return (nanos - start.nanos) / 1e9;
        }

        double coresSince(Mark start) {
            return (cpuNanos - start.cpuNanos) / 1e9 / secondsSince(start);
        }
    }

    private Comparison() {}

    public static void main(String[] args) throws Exception {
        Jobs.exitOnFailure();
        Path folder = Path.of(args[0]);
        Map<String, String> settings = Jobs.settings(args, 2);
        History history = new History(folder.resolve("history"));
        LumenJob job = new LumenJob(settings);
        Recording recording = new Recording(history, Long.parseLong(args[1]), job::types);
        Feed.play(recording);

        Mark planning = Mark.now(0);
        Future<?> running = job.start().getJobExecutionResult();
        Mark filling = fill(running, planning);
        Mark start = playUntil((long) (recording.commits() * WARM_UP), recording, running);
        System.err.printf("Flink has filled and warmed up in %.0f s%n", start.secondsSince(filling));
        Mark end = playUntil(recording.commits(), recording, running);
        Feed.advance();
        running.get();

        List<String> wrong = wrongViews(job.views(), history, recording);
        JsonNode freshet =
                new ObjectMapper().readTree(folder.resolve("freshet.json").toFile());
        report(freshet, start, end, wrong, settings.containsKey("lumen.views"));
        System.exit(wrong.isEmpty() ? 0 : 1);
    }

    /** Sends the first rows, and waits until Flink has nearly stopped working on them. */
    private static Mark fill(Future<?> running, Mark planning) throws InterruptedException, ExecutionException {
        Feed.release(Recording.LOAD);
        while (Feed.slowest() < Recording.LOAD) {
            pause(running, QUIET_MILLIS);
        }
        Mark filling = Mark.now(0);
        System.err.printf("Flink has planned and deployed in %.0f s%n", filling.secondsSince(planning));
        for (int settling = 0; settling < MOST_SETTLING_SECONDS; ) {
            Mark before = Mark.now(0);
            pause(running, QUIET_MILLIS);
            if (Feed.slowest() > Recording.LOAD) {
                settling = Mark.now(0).coresSince(before) < QUIET_CORES ? MOST_SETTLING_SECONDS : settling + 1;
            }
        }
        return filling;
    }

    private static Mark playUntil(long commits, Recording recording, Future<?> running)
            throws InterruptedException, ExecutionException {
        while (Feed.slowest() < commits) {
            Feed.advance();
            pause(running, 10);
        }
        return Mark.now(Math.min(Feed.slowest(), recording.commits()));
    }

    private static void pause(Future<?> running, int millis) throws InterruptedException, ExecutionException {
        Thread.sleep(millis);
        if (running.isDone()) {
            running.get();
        }
    }

    private static List<String> wrongViews(List<String> views, History history, Recording recording)
            throws SQLException {
        List<String> wrong = new ArrayList<>();
        try (Oracle oracle = new Oracle(Workload.LUMEN, history)) {
            for (String view : views) {
                if (!Tally.matches(view, oracle.recompute(view, recording.frontier()))) {
                    wrong.add(view);
                }
            }
        }
        return wrong;
    }

    private static void report(JsonNode freshet, Mark start, Mark end, List<String> wrong, boolean partial) {
        double ours = line(
                "Freshet's workers",
                freshet.get("commits_per_s").asDouble(),
                freshet.at("/cores/worker").asDouble(),
                freshet.get("wrong").asInt());
        double flinkRate = (end.commits() - start.commits()) / end.secondsSince(start);
        double theirs = line("Flink SQL", flinkRate, end.coresSince(start), wrong.size());
        if (wrong.isEmpty() && partial) {
            System.out.println("No comparison: Flink computed only some of the views.");
        } else if (wrong.isEmpty()) {
            System.out.printf(
                    "Flink takes %.1f times the CPU. Freshet's whole cluster took %.1f cores, with freshness of %.0f ms"
                            + " at p99 and %.0f ms at worst.%n",
                    theirs / ours,
                    freshet.get("cluster_cores").asDouble(),
                    freshet.get("freshness_p99_ms").asDouble(),
                    freshet.get("freshness_max_ms").asDouble());
        } else {
            System.out.println("No comparison: Flink ended with wrong rows in "
                    + wrong.stream()
                            .map(view -> view.replaceAll("_[rc]\\d\\d$", "_*"))
                            .distinct()
                            .toList());
        }
    }

    /** Prints one engine's figures, and returns its microseconds of CPU for a commit. */
    private static double line(String engine, double rate, double cores, int wrong) {
        double micros = cores / rate * 1e6;
        System.out.printf(
                "%-18s %,8.0f commits/s %6.1f cores %7.1f us a commit %4d wrong%n", engine, rate, cores, micros, wrong);
        return micros;
    }
}
