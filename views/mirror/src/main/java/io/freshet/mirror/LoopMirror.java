package io.freshet.mirror;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.ViewDef;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.Moment;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Expr;
import io.freshet.mirror.contents.Filter;
import io.freshet.mirror.contents.ViewContents;
import io.freshet.mirror.delivery.Backlog;
import io.freshet.mirror.delivery.FanOut;
import io.freshet.mirror.delivery.Subscriber;
import io.freshet.mirror.follow.MirrorLoops;
import io.freshet.mirror.follow.ShardFeeds;
import io.freshet.mirror.follow.WarmUp;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.ClusterSetting;
import io.freshet.store.StoreInspector;
import io.freshet.store.ViewRef;
import io.freshet.store.ViewStatus;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A mirror that follows every view that it is asked for. It carries calls from any thread onto its loops. */
public final class LoopMirror implements Mirror {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(1);

    private final MirrorLoops loops;

    /** The first of them, which also does what belongs to no view. */
    private final Env env;

    private final Backlog backlog;
    private final Map<ShardFeeds, FanOut> fanOuts;
    private @Nullable StoreInspector inspector;

    /** Starts its loops. */
    public LoopMirror(Env node) {
        this.loops = new MirrorLoops(node);
        this.env = loops.all().getFirst().env();
        this.backlog = new Backlog(env.config().get(ClusterSetting.MIRROR_BACKLOG_BYTES));
        this.fanOuts = loops.all().stream().collect(Collectors.toMap(loop -> loop, _ -> new FanOut(env)));
        env.execute(() -> inspector = new StoreInspector(env));
    }

    @Override
    public CompletableFuture<ViewRows> read(
            ViewDef view, Expr filter, Wanted wanted, Frontier atLeast, @Nullable Env reader) {
        return read(view, filter, wanted, atLeast, null, reader);
    }

    @Override
    public CompletableFuture<ViewContents.Outlook> explain(ViewDef view, Expr condition, Wanted wanted) {
        ViewRef ref = ViewRef.of(view);
        ShardFeeds loop = loops.of(ref);
        Explanation question =
                new Explanation(condition, Filter.compile(view, condition), wanted, new CompletableFuture<>());
        loop.env().execute(() -> loop.of(ref).submit(ref, question.filter().keyColumns(), question));
        return question.answer();
    }

    @Override
    public Pin pin(Moment moment) {
        loops.all().forEach(loop -> loop.pins().add(moment));
        return new OpenPin(moment);
    }

    @Override
    public Subscription subscribe(SubscriptionRequest request, Runnable onReady) {
        return subscribe(request, null, onReady);
    }

    /** The same, but if {@code had} is not null, it carries on a subscription that another mirror has served up to that moment. */
    public Subscriber subscribe(SubscriptionRequest request, @Nullable Moment had, Runnable onReady) {
        ShardFeeds loop = loops.of(ViewRef.of(request.view()));
        Subscriber subscriber = new Subscriber(
                loop.env(),
                request,
                had,
                loop::of,
                backlog,
                Check.notNull(fanOuts.get(loop), "a loop's budget"),
                onReady);
        loop.env().execute(subscriber::start);
        return subscriber;
    }

    @Override
    public void afterTurn(Runnable task) {
        for (ShardFeeds loop : loops.all()) {
            if (loop.env().inLoop()) {
                loop.env().execute(task);
                return;
            }
        }
        task.run();
    }

    @Override
    public void adopt(Catalog catalog) {
        loops.adopt(catalog);
    }

    @Override
    public CompletableFuture<Map<Long, ViewStatus>> statuses() {
        CompletableFuture<Map<Long, ViewStatus>> answer = new CompletableFuture<>();
        env.execute(() -> Check.notNull(inspector, "the inspector").describe(STATUS_TIMEOUT, answer::complete));
        return answer;
    }

    @Override
    public boolean missedAShard() {
        return Check.notNull(inspector, "the inspector").missedAShard();
    }

    @Override
    public CompletableFuture<?> warmUp() {
        CompletableFuture<Boolean> done = new CompletableFuture<>();
        env.execute(() -> WarmUp.start(env, loops, () -> done.complete(true)));
        return done;
    }

    public Backlog backlog() {
        return backlog;
    }

    /** The shards that it follows, and doesn't hear just now. */
    public List<Integer> silentShards() {
        return loops.all().stream()
                .flatMap(loop -> loop.silentShards().stream())
                .toList();
    }

    private CompletableFuture<ViewRows> read(
            ViewDef view,
            Expr condition,
            Wanted wanted,
            Frontier atLeast,
            @Nullable Moment pinned,
            @Nullable Env reader) {
        Filter filter;
        try {
            filter = Filter.compile(view, condition);
        } catch (SqlException e) {
            return CompletableFuture.failedFuture(e);
        }
        ViewRef ref = ViewRef.of(view);
        ShardFeeds loop = loops.of(ref);
        Read read = new Read(
                view,
                condition,
                filter,
                wanted,
                atLeast,
                pinned,
                reader == null ? loop.env() : reader,
                new CompletableFuture<>());
        loop.env().execute(() -> loop.of(ref).submit(ref, filter.keyColumns(), read));
        return read.answer();
    }

    private final class OpenPin implements Pin {
        private final Moment moment;
        private final AtomicBoolean closed = new AtomicBoolean();

        OpenPin(Moment moment) {
            this.moment = moment;
        }

        @Override
        public CompletableFuture<ViewRows> read(ViewDef view, Expr filter, Wanted wanted) {
            if (!moment.frontier().hasAll(view.sources())) {
                return CompletableFuture.failedFuture(new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "view \"" + view.name() + "\" reads the sources " + view.sources()
                                + ", but this transaction's moment has only "
                                + moment.frontier().sources()));
            }
            Moment own = moment.restrict(view.sources());
            return LoopMirror.this.read(view, filter, wanted, own.frontier(), own, null);
        }

        @Override
        public void close() {
            if (!closed.getAndSet(true)) {
                loops.all().forEach(loop -> loop.pins().remove(moment));
            }
        }
    }
}
