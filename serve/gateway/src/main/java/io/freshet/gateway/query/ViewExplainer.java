package io.freshet.gateway.query;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.controller.load.RunLoad;
import io.freshet.controller.load.ViewLoad;
import io.freshet.controller.protocol.Profiling;
import io.freshet.dataflow.Dataflow;
import io.freshet.gateway.async.Futures;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.gateway.cluster.Cluster;
import io.freshet.plan.OperatorProfile;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Says how a view is kept up: its operators as the workers run them, whom it shares them with, and what they cost. */
public final class ViewExplainer {
    private static final Duration WORKER_TIMEOUT = Duration.ofSeconds(2);
    private static final int NAMES_SHOWN = 5;

    private final Cluster cluster;
    private final Job job;
    private final Catalog catalog;
    private final User user;

    public ViewExplainer(Cluster cluster, Job job, Catalog catalog, User user) {
        this.cluster = cluster;
        this.job = job;
        this.catalog = catalog;
        this.user = user;
    }

    public CompletableFuture<List<String>> explain(ViewDef view) {
        List<String> lines = new ArrayList<>(List.of("Materialized view " + view.name()));
        return job.await(cluster.controller().load()).thenCompose(_ -> {
            ViewLoad load = cluster.controller().lastLoad(view.id());
            if (load != null) {
                lines.add("Its share: " + size(load.stateBytes()) + " of state, " + cores(load.cores()));
            }
            if (!user.maySeeInside(catalog, view)) {
                lines.add("Its plan is shown to those who may read all that it is made from.");
                return CompletableFuture.completedFuture(lines);
            }
            return (load == null
                            ? CompletableFuture.completedFuture(List.<OperatorProfile>of())
                            : profile(load.run(), view))
                    .thenCompose(operators -> {
                        if (load == null || operators.isEmpty()) {
                            lines.add("No worker reports on it now, so this is its plan alone.");
                            return planned(view, List.of(), lines);
                        }
                        lines.add(describe(load));
                        return CompletableFuture.completedFuture(draw(view, operators, true, lines));
                    });
        });
    }

    /** The plan that a new view would have once it had been merged with the views over the same sources. */
    public CompletableFuture<List<String>> explainNew(ViewDef view) {
        if (!user.maySeeInside(catalog, view)) {
            throw User.denied("for what view " + view.name() + " would be made from");
        }
        List<ViewDef> peers = user.views(catalog).stream()
                .filter(other -> other.sources().equals(view.sources()) && other.relation() != view.relation())
                .toList();
        return planned(
                view,
                peers,
                new ArrayList<>(List.of("Materialized view " + view.name() + ", if it were in one group with the "
                        + peers.size() + " others over its sources")));
    }

    private CompletableFuture<List<String>> planned(ViewDef view, List<ViewDef> peers, List<String> lines) {
        Map<Long, Long> tableRows = new HashMap<>();
        for (ViewDef other : catalog.views()) {
            ViewLoad load = cluster.controller().lastLoad(other.id());
            tableRows.putAll(load == null ? Map.of() : load.run().tableRows());
        }
        List<ViewDef> group = Stream.concat(peers.stream(), Stream.of(view)).toList();
        return job.offload(() -> Dataflow.compile(group, catalog.runningViews(), 1, tableRows)
                        .newProfiler()
                        .operatorsOf(view.id()))
                .thenApply(operators -> draw(view, operators, false, lines));
    }

    /** The sum over the run's key ranges, or nothing unless all of them answer. */
    private CompletableFuture<List<OperatorProfile>> profile(RunLoad run, ViewDef view) {
        return Futures.all(run.ranges().stream()
                        .map(range -> ask(range.worker(), new Profiling.Request(run.run(), view.id())))
                        .toList())
                .thenApply(ranges -> ranges.stream()
                        .reduce((a, b) -> a.size() != b.size()
                                ? List.of()
                                : IntStream.range(0, a.size())
                                        .mapToObj(i -> a.get(i).plus(b.get(i)))
                                        .toList())
                        .orElseThrow());
    }

    private CompletableFuture<List<OperatorProfile>> ask(String worker, Profiling.Request request) {
        CompletableFuture<List<OperatorProfile>> answer = job.newWait();
        CallClient<Profiling.Request, Profiling.Reply> client =
                new CallClient<>(cluster.env(), worker, Profiling.PROTOCOL);
        client.call(
                request,
                WORKER_TIMEOUT,
                outcome -> answer.complete(
                        outcome instanceof Outcome.Done<Profiling.Reply>(Profiling.Reply reply)
                                ? reply.operators()
                                : List.of()));
        return Futures.andFinally(answer, client::close);
    }

    private static String describe(ViewLoad load) {
        RunLoad run = load.run();
        return "Its group: %s on %s, %s of state, %s%s"
                .formatted(
                        count(run.views().size(), "view"),
                        String.join(
                                ", ",
                                run.ranges().stream().map(RunLoad.Range::worker).toList()),
                        size(run.stateBytes()),
                        cores(run.cores()),
                        load.fillPercent() == null ? "" : ", " + load.fillPercent() + "% filled");
    }

    private List<String> draw(ViewDef view, List<OperatorProfile> operators, boolean measured, List<String> heading) {
        List<String> lines = new ArrayList<>(heading);
        lines.addAll(PlanTree.draw(operators, operator -> figures(operator, measured)));
        // Those that it has most in common with come first.
        Map<Long, Integer> common = new LinkedHashMap<>();
        operators.forEach(operator -> operator.views().forEach(other -> common.merge(other, 1, Integer::sum)));
        List<String> sharers = common.entrySet().stream()
                .sorted(Map.Entry.<Long, Integer>comparingByValue().reversed())
                .flatMap(entry -> catalog.view(entry.getKey()).stream())
                .filter(other -> other.relation() != view.relation() && user.mayRead(catalog, other.id()))
                .map(ViewDef::name)
                .distinct()
                .toList();
        if (!sharers.isEmpty()) {
            int more = sharers.size() - NAMES_SHOWN;
            lines.add("Shares operators with "
                    + String.join(", ", sharers.stream().limit(NAMES_SHOWN).toList())
                    + (more > 0 ? " and " + more + " more" : ""));
        }
        return lines;
    }

    private static String figures(OperatorProfile operator, boolean measured) {
        StringJoiner figures = new StringJoiner(", ", "  (", ")").setEmptyValue("");
        if (operator.stateBytes() > 0) {
            figures.add("state " + size(operator.stateBytes()));
        }
        if (measured) {
            figures.add(operator.rowsPerSecond() + " rows/s");
        }
        if (operator.views().size() > 1) {
            figures.add("shared with " + count(operator.views().size() - 1, "view"));
        }
        return figures.toString();
    }

    private static String count(int number, String noun) {
        return number + " " + noun + (number == 1 ? "" : "s");
    }

    private static String cores(double cores) {
        return String.format(Locale.ROOT, "%.4f cores", cores);
    }

    private static String size(long bytes) {
        return bytes < 10 << 20 ? Math.ceilDiv(bytes, 1024) + " kB" : (bytes >> 20) + " MB";
    }
}
