package io.freshet.connect.sinks;

import io.freshet.expr.Exprs;
import io.freshet.plan.Catalog;
import io.freshet.plan.SinkDef;
import io.freshet.plan.read.Wanted;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Future;

/** Runs the sinks that the controller leases to this gateway. While that is out of reach they run on, until a successor fences them. */
public final class SinkHost {
    private static final Duration RENEWAL_PERIOD = Duration.ofMillis(100);
    private static final Duration STANDBY_PERIOD = Duration.ofSeconds(3);
    /** Of a gateway's memory for maps, the sinks' pending changes and counts of keys get this share. */
    private static final int MEMORY_SHARE = 4;

    private final SinkEnv env;
    private final Storage storage;
    private final Map<Long, SinkJob> jobs = new LinkedHashMap<>();
    private Map<Long, Long> tokens = Map.of();
    private List<Future<?>> standbyQuestions = List.of();
    private boolean isRenewing;

    private SinkHost(SinkEnv env) {
        this.env = env;
        this.storage = new Storage(env.loop(), () -> env.loop().mapMemoryBytes() / MEMORY_SHARE);
    }

    /** Any thread may call it. */
    public static void start(SinkEnv env) {
        env.loop().execute(() -> {
            SinkHost host = new SinkHost(env);
            env.loop().every(RENEWAL_PERIOD, host::tick);
            env.loop().every(STANDBY_PERIOD, host::standBy);
        });
    }

    private void tick() {
        reconcile();
        jobs.values().forEach(SinkJob::tick);
        if (!isRenewing && !env.controller().catalog().sinks().isEmpty()) {
            isRenewing = true;
            var _ = env.controller()
                    .renewSinks(jobs.values().stream().map(SinkJob::status).toList())
                    .whenComplete((granted, failure) -> env.loop().execute(() -> {
                        isRenewing = false;
                        tokens = failure == null ? granted : tokens;
                        reconcile();
                    }));
        }
    }

    /** Keeps the other sinks' views mirrored, so that a takeover needn't fetch one first. */
    private void standBy() {
        standbyQuestions.forEach(question -> question.cancel(false));
        Catalog catalog = env.controller().catalog();
        standbyQuestions = catalog.sinks().stream()
                .filter(sink -> !sink.isStopped() && !jobs.containsKey(sink.id()))
                .flatMap(sink -> catalog.viewOfRelation(sink.relation()).stream())
                .<Future<?>>map(view -> env.mirror().explain(view, Exprs.TRUE, Wanted.ALL))
                .toList();
    }

    private void reconcile() {
        Catalog catalog = env.controller().catalog();
        for (SinkJob job : List.copyOf(jobs.values())) {
            long id = job.sink().id();
            if (!Objects.equals(tokens.get(id), job.token()) || !job.isWanted()) {
                jobs.remove(id);
                job.close();
            }
        }
        for (SinkDef sink : catalog.sinks()) {
            Long token = tokens.get(sink.id());
            if (token != null && !sink.isStopped() && env.controller().isCatalogConfirmed()) {
                jobs.computeIfAbsent(sink.id(), _ -> new SinkJob(env, storage, sink, token));
            }
        }
    }
}
