package io.freshet.sinks.run;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.SinkDef;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.Exprs;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.net.Calls;
import io.freshet.storage.Storage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;

/** Runs the sinks that the controller leases to this gateway. */
public final class SinkHost {
    private static final Duration RENEWAL_PERIOD = Duration.ofMillis(100);
    private static final Duration STANDBY_PERIOD = Duration.ofSeconds(3);
    private static final Duration STORES_PAUSE = Duration.ofSeconds(1);
    /** Of a gateway's memory for maps, the sinks' pending changes and counts of keys get this share. */
    private static final int MEMORY_SHARE = 4;

    private final SinkEnv env;
    private final Storage storage;
    private final CatalogLease lease;
    private final Releases releases;
    private final Endings endings;
    private final Map<Long, SinkJob> jobs = new LinkedHashMap<>();
    private final Set<Class<? extends SinkDef.Destination>> rehearsed = new HashSet<>();
    private Map<Long, Long> tokens = Map.of();
    private final List<Future<?>> standbyQuestions = new ArrayList<>();
    private boolean isRenewing;
    private boolean isAskingStores;

    private SinkHost(SinkEnv env, Endings endings) {
        this.env = env;
        this.storage = new Storage(env.loop(), () -> env.loop().mapMemoryBytes() / MEMORY_SHARE);
        this.lease = new CatalogLease(env);
        this.releases = new Releases(env, endings);
        this.endings = endings;
    }

    /** Gives what statements need. Any thread may call it. */
    public static SinkAdmin start(SinkEnv env) {
        Endings endings = new Endings(env.loop(), env.controller(), env.targets());
        env.loop().execute(() -> {
            SinkHost host = new SinkHost(env, endings);
            Calls.serve(
                    env.loop().network(),
                    LastCommits.PROTOCOL,
                    (question, reply) -> reply.accept(endings.commits().accountOf(question.sink())));
            env.loop().every(RENEWAL_PERIOD, host::tick);
            env.loop().every(STANDBY_PERIOD, host::standBy);
        });
        return new SinkAdmin(env.loop(), env.targets(), endings);
    }

    private void tick() {
        reconcile();
        if (!jobs.isEmpty()) {
            lease.renewIfDue();
        }
        jobs.values().forEach(SinkJob::tick);
        if (!isAskingStores
                && jobs.values().stream().anyMatch(job -> starvedOf(job).isPresent())) {
            askStores();
        }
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

    /** Its view, if that goes on elsewhere for all that the controller knows. */
    private Optional<ViewDef> starvedOf(SinkJob job) {
        return env.controller()
                .catalog()
                .viewOfRelation(job.sink().relation())
                .filter(view -> job.isStarved() && env.controller().waitingFor(view.id()) == null);
    }

    private void askStores() {
        isAskingStores = true;
        var _ = env.mirror()
                .statuses()
                .thenAccept(answered -> env.loop().execute(() -> {
                    env.loop().schedule(STORES_PAUSE, () -> isAskingStores = false);
                    for (SinkJob job : jobs.values()) {
                        if (starvedOf(job)
                                .filter(view -> !answered.containsKey(view.id()))
                                .isPresent()) {
                            job.onStoreSilent();
                        }
                    }
                }));
    }

    /** Keeps the other sinks' views mirrored and their targets' libraries loaded, so that a takeover waits for neither. */
    private void standBy() {
        standbyQuestions.forEach(question -> question.cancel(false));
        standbyQuestions.clear();
        Catalog catalog = env.controller().catalog();
        for (SinkDef sink : catalog.sinks()) {
            ViewDef view = catalog.viewOfRelation(sink.relation()).orElse(null);
            if (view != null && !sink.isStopped() && !jobs.containsKey(sink.id())) {
                standbyQuestions.add(env.mirror().explain(view, Exprs.TRUE, Wanted.ALL));
                if (env.controller().isCatalogConfirmed()
                        && rehearsed.add(sink.destination().getClass())) {
                    env.rehearse(sink, view);
                }
            }
        }
    }

    private void reconcile() {
        Catalog catalog = env.controller().catalog();
        for (SinkJob job : List.copyOf(jobs.values())) {
            long id = job.sink().id();
            if (!job.isWanted() || !Objects.equals(tokens.get(id), job.token())) {
                jobs.remove(id);
                job.close();
            }
        }
        releases.follow(catalog);
        for (SinkDef sink : catalog.sinks()) {
            Long token = tokens.get(sink.id());
            if (token != null && !sink.isStopped() && env.controller().isCatalogConfirmed()) {
                jobs.computeIfAbsent(sink.id(), _ -> new SinkJob(env, storage, lease, endings, sink, token));
            }
        }
    }
}
