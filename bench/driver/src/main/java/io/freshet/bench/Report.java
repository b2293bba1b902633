package io.freshet.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Primaries;
import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Freshness;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.measure.Percentiles;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.Sample;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The result of a run, as named values that docs/reference/benchmark.md describes. A run with a wrong answer has no figures. */
public final class Report {
    private final Map<String, @Nullable Object> values = new LinkedHashMap<>();
    private final List<String> wrongAnswers;
    private final Timeline timeline;

    Report(Bench.Options options, Lumen lumen, Timeline timeline, @Nullable Primaries primaries) {
        this.wrongAnswers = new ArrayList<>(lumen.run().findings().examples());
        this.timeline = timeline;
        Meters meters = lumen.run().meters();
        addSetup(options, lumen.preparation(), meters.window().seconds());
        values.put("postgres", primaries == null ? null : primaries.withHold() ? "with the hold" : "read twice");
        if (options.heavyViews() > 0) {
            values.put("heavy_views", options.heavyViews());
            values.put("subscribers", lumen.dispatchers().count());
        }
        addChecks(lumen.run().findings());
        figure("load_s", lumen.preparation().loadSeconds());
        figure("fill_s", lumen.preparation().fillSeconds());
        figure("warm_up_s", timeline.warmUpSeconds());
        addFreshness(
                meters.freshness(),
                lumen.preparation().subscribers() > lumen.preparation().views());
        if (options.losingFor().isPositive()) {
            figure("losing_freshness_max_ms", timeline.worstWhileLosingMs());
        }
        if (!timeline.events().isEmpty()) {
            figure("recovery_s", timeline.recoverySeconds());
        }
        if (options.sinks().count() > 0) {
            values.put("sinks", options.sinks().count());
            values.put(
                    "sink_tables_checked",
                    lumen.run().findings().samples().stream()
                            .filter(sample -> sample.origin() == Sample.Origin.SINK)
                            .count());
            addPercentiles("sink_freshness", meters.sinks().ofChanges());
            figure("sink_progress_p99_ms", meters.sinks().ofProgress().p99());
        }
        figure("commits_per_s", meters.commits().perSecond());
        addPercentiles("commit", meters.commits().takeTotal());
        figure(
                "commit_send_delay_p99_ms",
                measured("commit_send_delay", meters.sendDelay().takeTotal()).p99());
        if (!options.relays().isEmpty()) {
            addPercentiles("relay_round_trip", meters.relayRoundTrips().takeTotal());
        }
        figure("commit_retries", lumen.writers().retries());
        figure("commit_unknown_outcomes", lumen.writers().unknownOutcomes());
        figure("reads_per_s", meters.reads().perSecond());
        addPercentiles("read", meters.reads().takeTotal());
        figure("subscriber_reconnects", lumen.dispatchers().reconnects());
        timeline.insides().stages().forEach((stage, times) -> figure("stage_" + stage + "_ms", times));
        figure("refused_deltas", timeline.insides().refusedDeltas());
        addWorkers(timeline.insides().workers());
        addCost(timeline.cost(), meters.window().seconds());
    }

    /** One report for all the copies of a workload: their counts added up, and the worst of each other number. */
    public Report with(Report other) {
        wrongAnswers.addAll(other.wrongAnswers);
        values.replaceAll((name, own) -> combine(name, own, other.values.get(name)));
        values.remove("copy");
        return this;
    }

    private static @Nullable Object combine(String name, @Nullable Object own, @Nullable Object other) {
        if (own instanceof Number first && other instanceof Number second && !name.equals("seed")) {
            boolean adds = name.matches(
                    "rate|rows|heavy_views|subscribers|wrong|phantoms|.*_(checked|per_s|retries|outcomes|reconnects)");
            if (adds) {
                return first.longValue() + second.longValue();
            }
            return first.doubleValue() >= second.doubleValue() ? first : second;
        }
        return other == null ? null : own;
    }

    /** The first wrong answers. */
    public List<String> wrongAnswers() {
        return wrongAnswers;
    }

    /** One line of JSON. */
    public String json() {
        Map<String, @Nullable Object> all = new LinkedHashMap<>(values);
        all.put("wrong_answers", wrongAnswers);
        if (!timeline.events().isEmpty()) {
            all.put("events", timeline.events());
            all.put("timeline", wrongAnswers.isEmpty() ? timeline.seconds() : null);
        }
        try {
            return new ObjectMapper()
                    .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
                    .writeValueAsString(all);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One value a line. */
    public String text() {
        return values.entrySet().stream()
                .filter(entry -> entry.getValue() != null)
                .map(entry -> "%-28s %s".formatted(entry.getKey(), entry.getValue()))
                .collect(Collectors.joining("\n"));
    }

    private void addSetup(Bench.Options options, Lumen.Preparation preparation, double seconds) {
        values.put("workload", options.load().workload().toString());
        values.put("scenario", options.scenario().toString());
        if (!options.load().copy().isAlone()) {
            values.put("copies", options.load().copy().count());
            values.put("copy", options.load().copy().number());
        }
        values.put("seed", options.load().seed());
        values.put("scale", options.load().scale());
        values.put("rate", options.load().rate());
        values.put("seconds", Math.round(seconds));
        values.put("replay_lag_ms", options.replayLag().toMillis());
        values.put("rows", preparation.rows());
        values.put("subscribers", preparation.subscribers());
    }

    private void addChecks(Findings findings) {
        Map<Sample.Origin, Long> checked =
                findings.samples().stream().collect(Collectors.groupingBy(Sample::origin, Collectors.counting()));
        values.put("views_checked", checked.getOrDefault(Sample.Origin.WHOLE_VIEW, 0L));
        values.put("reads_checked", checked.getOrDefault(Sample.Origin.READ, 0L));
        values.put("subscriber_sums_checked", checked.getOrDefault(Sample.Origin.SUBSCRIBER, 0L));
        values.put("wrong", findings.wrongCount());
        values.put("phantoms", findings.phantomCount());
    }

    private void addFreshness(Freshness freshness, boolean hasOthers) {
        addPercentiles("freshness", freshness.worse());
        figure(
                "freshness_probes_p99_ms",
                measured("freshness_probes", freshness.probes()).p99());
        if (hasOthers) {
            figure(
                    "freshness_others_p99_ms",
                    measured("freshness_others", freshness.others()).p99());
        }
        figure("worst_view", freshness.worstView());
        figure("worst_view_p99_ms", freshness.worstViewP99Ms());
        figure("resumed_max_ms", freshness.resumedMaxMs());
    }

    private void addPercentiles(String name, Percentiles percentiles) {
        figure(name + "_p50_ms", measured(name, percentiles).p50());
        figure(name + "_p99_ms", percentiles.p99());
        figure(name + "_p999_ms", percentiles.p999());
        figure(name + "_max_ms", percentiles.max());
    }

    /** Zeros would pass for the best of results. A wrong answer is the graver news, and leaves no figures anyway. */
    private Percentiles measured(String name, Percentiles percentiles) {
        if (percentiles.max() == 0 && wrongAnswers.isEmpty()) {
            throw new BenchException("the run has no figures, because nothing was timed for " + name);
        }
        return percentiles;
    }

    private void addWorkers(Insides.Workers workers) {
        figure("workers", workers.count());
        figure("workers_with_leases", workers.computingForLeases());
        figure("busiest_worker_share", workers.busiestShare());
        figure("busiest_worker_to_mean", workers.busiestToMean());
    }

    private void addCost(Cost cost, double seconds) {
        SortedMap<String, Double> cores = cost.cpuSecondsPer(seconds);
        SortedMap<String, Long> memory = cost.peakMemoryMb();
        figure("cores", cores);
        figure("cpu_seconds", cost.cpuSecondsPer(1));
        figure("peak_memory_mb", memory);
        figure("cluster_cores", Math.round(100 * sumOfNodes(cores)) / 100.0);
        figure("cluster_memory_mb", Math.round(sumOfNodes(memory)));
    }

    private void figure(String name, Object value) {
        values.put(name, wrongAnswers.isEmpty() ? value : null);
    }

    private static double sumOfNodes(Map<String, ? extends Number> byRole) {
        return byRole.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(Cost.DRIVER))
                .mapToDouble(entry -> entry.getValue().doubleValue())
                .sum();
    }
}
