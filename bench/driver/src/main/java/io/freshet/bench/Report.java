package io.freshet.bench;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import io.freshet.bench.data.Copy;
import io.freshet.bench.drive.BenchException;
import io.freshet.bench.drive.Primaries;
import io.freshet.bench.drive.Run;
import io.freshet.bench.measure.Cost;
import io.freshet.bench.measure.Freshness;
import io.freshet.bench.measure.Insides;
import io.freshet.bench.measure.Memory;
import io.freshet.bench.measure.Meters;
import io.freshet.bench.measure.Percentiles;
import io.freshet.bench.scenario.BigFigures;
import io.freshet.bench.verify.Findings;
import io.freshet.bench.verify.Sample;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The result of a run, as named values that docs/reference/benchmark.md describes. A run with a wrong answer has no figures. */
public final class Report {
    private static final String FILE = "report.json";
    private static final String VOID = "void";
    private static final String TO_MERGE = "answers_to_merge";
    private static final ObjectMapper JSON = new ObjectMapper()
            .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES);

    /** What a driver leaves for {@link Merge}. */
    private record Kept(
            Copy copy, Map<String, @Nullable Object> values, Set<String> figures, List<String> wrongAnswers) {}

    private final Map<String, @Nullable Object> values = new LinkedHashMap<>();

    /** The names of the values that a wrong answer takes away. */
    private final Set<String> figures = new HashSet<>();

    private final Copy copy;
    private final List<String> wrongAnswers;
    private @Nullable Timeline timeline;
    private List<BigFigures> big = List.of();
    private String profile = "";

    private Report(Copy copy, List<String> wrongAnswers) {
        this.copy = copy;
        this.wrongAnswers = new ArrayList<>(wrongAnswers);
    }

    /** @param toMerge how many samples are left for {@link Merge} to judge */
    Report(
            Bench.Options options,
            Lumen lumen,
            Timeline timeline,
            @Nullable Primaries primaries,
            int toMerge,
            List<BigFigures> big,
            String profile) {
        this(options.load().copy(), lumen.run().findings().examples());
        this.timeline = timeline;
        this.profile = wrongAnswers.isEmpty() ? profile : "";
        this.big = wrongAnswers.isEmpty() ? big : List.of();
        Meters meters = lumen.run().meters();
        values.put(VOID, meters.lateness().whyVoid().orElse(null));
        addSetup(options, lumen.preparation(), meters.window().seconds());
        values.put("postgres", primaries == null ? null : primaries.withHold() ? "with the hold" : "read twice");
        if (primaries != null && !primaries.inMysql().isEmpty()) {
            values.put("mysql", String.join(",", primaries.inMysql()));
        }
        if (options.heavyViews() > 0) {
            values.put("heavy_views", options.heavyViews());
            values.put("subscribers", lumen.dispatchers().count());
        }
        addChecks(lumen.run().findings());
        if (copy.ofOneFirm()) {
            values.put(TO_MERGE, toMerge);
        }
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
        addCommits(meters);
        figure("commit_retries", lumen.writers().retries());
        figure("commit_unknown_outcomes", lumen.writers().unknownOutcomes());
        figure("reads_per_s", meters.reads().perSecond());
        addPercentiles("read", meters.reads().takeTotal());
        figure("subscriber_reconnects", lumen.dispatchers().reconnects());
        timeline.insides().stages().forEach((stage, times) -> figure("stage_" + stage + "_ms", times));
        figure("refused_deltas", timeline.insides().refusedDeltas());
        addWorkers(timeline.insides().workers());
        addCost(timeline.cost(), meters.window().seconds());
        addMemory(timeline.memory());
    }

    static Report ofStub(Load load, Run run) {
        Report report = new Report(load.copy(), run.findings().examples());
        report.values.put(VOID, run.meters().lateness().whyVoid().orElse(null));
        report.values.put("seed", load.seed());
        report.values.put("scale", load.scale());
        report.values.put("rate", load.rate());
        report.values.put("pipeline", load.pipeline());
        report.values.put("seconds", Math.round(run.meters().window().seconds()));
        report.values.put("wrong", run.findings().wrongCount());
        report.addCommits(run.meters());
        return report;
    }

    /** What a branch has seen, in JSON. Its samples are the driver's to judge. */
    public static String ofBranch(Run run, int reconnects, double worstAfterwardsMs) throws IOException {
        Report report = new Report(run.copy(), run.findings().examples());
        report.values.put(VOID, run.meters().lateness().whyVoid().orElse(null));
        report.values.put("wrong", run.findings().wrongCount());
        report.values.put("phantoms", run.findings().phantomCount());
        Freshness freshness = run.meters().freshness();
        report.addFreshness(freshness, freshness.others().max() > 0);
        report.figure("losing_freshness_max_ms", worstAfterwardsMs);
        report.figure("subscriber_reconnects", reconnects);
        report.addLateness(run.meters());
        return report.kept();
    }

    static Report read(Path folder) throws IOException {
        Path file = folder.resolve(FILE);
        if (!Files.isRegularFile(file)) {
            throw new BenchException(
                    folder + " has no " + FILE + ", so it is not the record of a driver that has ended");
        }
        return parse(Files.readString(file));
    }

    static Report parse(String text) throws IOException {
        Kept kept = JSON.readValue(text, Kept.class);
        Report report = new Report(kept.copy, kept.wrongAnswers);
        report.values.putAll(kept.values);
        report.figures.addAll(kept.figures);
        return report;
    }

    public void write(Path folder) throws IOException {
        Files.writeString(folder.resolve(FILE), kept());
    }

    private String kept() throws IOException {
        return JSON.writeValueAsString(new Kept(copy, values, figures, wrongAnswers));
    }

    Copy copy() {
        return copy;
    }

    /** One report for all the copies of a workload: their counts added up, and the worst of each other number. */
    Report with(Report other) {
        wrongAnswers.addAll(other.wrongAnswers);
        Optional<String> whyVoid = whyVoid().or(other::whyVoid);
        values.replaceAll((name, own) -> combine(name, own, other.values.get(name)));
        values.put(VOID, whyVoid.orElse(null));
        values.remove("copy");
        return this;
    }

    /** The same for a branch, which has only some of the figures. */
    void addBranch(Report branch) {
        wrongAnswers.addAll(branch.wrongAnswers);
        Optional<String> whyVoid = whyVoid().or(branch::whyVoid);
        values.replaceAll(
                (name, own) -> branch.values.containsKey(name) ? combine(name, own, branch.values.get(name)) : own);
        values.put(VOID, whyVoid.orElse(null));
        dropFiguresIfWrong();
    }

    /** Counts the answers that all the drivers' histories have judged together. */
    void addFirmWide(Findings findings) {
        values.remove(TO_MERGE);
        addChecks(findings);
        wrongAnswers.addAll(findings.examples());
        dropFiguresIfWrong();
    }

    private void dropFiguresIfWrong() {
        if (!wrongAnswers.isEmpty()) {
            figures.forEach(name -> values.put(name, null));
        }
    }

    /** Why the figures say nothing of the cluster, if that is so. */
    public Optional<String> whyVoid() {
        return Optional.ofNullable((String) values.get(VOID));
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

    /** Where the time went, in Markdown, or nothing if that was not measured. */
    public String profile() {
        return profile;
    }

    /** One line of JSON. */
    public String json() {
        Map<String, @Nullable Object> all = new LinkedHashMap<>(values);
        all.put("wrong_answers", wrongAnswers);
        if (!big.isEmpty()) {
            all.put("big", big);
        }
        if (timeline != null && !timeline.events().isEmpty()) {
            all.put("events", timeline.events());
            all.put("timeline", wrongAnswers.isEmpty() ? timeline.seconds() : null);
        }
        try {
            return JSON.writeValueAsString(all);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** One value a line, and then a summary of any big statements. */
    public String text() {
        Stream<String> lines = values.entrySet().stream()
                .filter(entry -> entry.getValue() != null)
                .map(entry -> "%-28s %s".formatted(entry.getKey(), entry.getValue()));
        return Stream.concat(lines, big.isEmpty() ? Stream.empty() : bigSummary())
                .collect(Collectors.joining("\n"));
    }

    private Stream<String> bigSummary() {
        String ofTheRun = Stream.of(
                        "freshness_max_ms",
                        "resumed_max_ms",
                        "read_max_ms",
                        "commits_per_s",
                        "cluster_memory_mb",
                        "views_checked",
                        "wrong")
                .map(name -> name + " " + values.get(name))
                .collect(Collectors.joining(
                        ", ",
                        "The whole run: ",
                        whyVoid().map(why -> ". It is VOID, because " + why).orElse("")));
        return Stream.concat(big.stream().map(BigFigures::text), Stream.of(ofTheRun));
    }

    private void addSetup(Bench.Options options, Lumen.Preparation preparation, double seconds) {
        values.put("workload", options.load().workload().toString());
        values.put("scenario", options.scenario().toString());
        if (!options.load().copy().isAlone()) {
            values.put("copies", options.load().copy().count());
            values.put("one_firm", copy.ofOneFirm());
            values.put("copy", options.load().copy().number());
        }
        values.put("seed", options.load().seed());
        values.put("scale", options.load().scale());
        values.put("rate", options.load().rate());
        values.put("pipeline", options.load().pipeline());
        values.put("seconds", Math.round(seconds));
        values.put("replay_lag_ms", options.replayLag().toMillis());
        values.put("rows", preparation.rows());
        values.put("subscribers", preparation.subscribers());
    }

    private void addChecks(Findings findings) {
        Map<Sample.Origin, Long> checked =
                findings.samples().stream().collect(Collectors.groupingBy(Sample::origin, Collectors.counting()));
        count("views_checked", checked.getOrDefault(Sample.Origin.WHOLE_VIEW, 0L));
        count("reads_checked", checked.getOrDefault(Sample.Origin.READ, 0L));
        count("subscriber_sums_checked", checked.getOrDefault(Sample.Origin.SUBSCRIBER, 0L));
        count("wrong", findings.wrongCount());
        count("phantoms", findings.phantomCount());
    }

    private void count(String name, long more) {
        values.put(name, values.get(name) instanceof Number before ? before.longValue() + more : more);
    }

    private void addCommits(Meters meters) {
        figure("commits_per_s", meters.commits().perSecond());
        addPercentiles("commit", meters.commits().takeTotal());
        figure("commit_undoubted_max_ms", meters.undoubtedMaxMillis());
        figure(
                "commit_send_delay_p99_ms",
                measured("commit_send_delay", meters.sendDelay().takeTotal()).p99());
        addLateness(meters);
    }

    private void addLateness(Meters meters) {
        figure("driver_late_p99_ms", meters.lateness().p99Millis());
        figure("driver_busiest_loop_share", meters.lateness().busiestShare());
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

    private void addMemory(Memory memory) {
        if (!memory.proportionalMb().isEmpty()) {
            figure("proportional_memory_mb", memory.proportionalMb());
            figure("page_cache_mb", memory.cachedMb());
            figure("cluster_proportional_mb", Math.round(sumOfNodes(memory.proportionalMb())));
            figure("cluster_page_cache_mb", Math.round(sumOfNodes(memory.cachedMb())));
        }
    }

    private void figure(String name, Object value) {
        figures.add(name);
        values.put(name, wrongAnswers.isEmpty() ? value : null);
    }

    private static double sumOfNodes(Map<String, ? extends Number> byRole) {
        return byRole.entrySet().stream()
                .filter(entry -> !entry.getKey().equals(Cost.DRIVER))
                .mapToDouble(entry -> entry.getValue().doubleValue())
                .sum();
    }
}
