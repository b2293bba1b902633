package io.freshet.mirror.follow;

import io.freshet.catalog.Catalog;
import io.freshet.core.Moment;
import io.freshet.core.SqlError;
import io.freshet.core.SqlState;
import io.freshet.expr.SqlType;
import io.freshet.mirror.contents.KeyColumns;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.Role;
import io.freshet.runtime.net.CallClient;
import io.freshet.runtime.net.Calls;
import io.freshet.runtime.net.Outcome;
import io.freshet.runtime.net.Protocol;
import io.freshet.store.ViewRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Has a new gateway follow those of its views that others do, before clients come. Fetching them all at their first use would
 * keep every reader waiting for seconds. Where views have owners it goes on, so that each owner is ready for the other's subscribers.
 */
public final class WarmUp {
    private static final Protocol<Ask, InUse> PROTOCOL = Protocol.of("mirror.in-use", 2, Ask.class, InUse.class);
    private static final Duration ASK_TIMEOUT = Duration.ofMillis(500);

    /** A view that is still being filled has nothing to fetch. */
    private static final Duration PATIENCE = Duration.ofSeconds(2);

    private static final Duration LIMIT = Duration.ofSeconds(20);

    /** Few enough that a view which a client asks for meanwhile is not long behind them. */
    private static final int AT_A_TIME = 8;

    private static final Duration REPEAT = Duration.ofSeconds(5);

    private record Ask(String gateway, boolean onlySubscribed) {}

    private record InUse(List<Followed> views) {}

    /** A view, and the columns that it was first looked up by. */
    record Followed(ViewRef view, int[] columns, List<SqlType> types) {}

    private final Env env;
    private final MirrorLoops loops;
    private final Runnable onDone;
    private final SequencedMap<Long, Followed> left = new LinkedHashMap<>();
    private final Map<String, CallClient<Ask, InUse>> peers = new TreeMap<>();
    private int asking;
    private int fetching;

    private WarmUp(Env env, MirrorLoops loops, Runnable onDone) {
        this.env = env;
        this.loops = loops;
        this.onDone = onDone;
    }

    /** Starts to warm up, and to answer the other gateways when they do. */
    public static void start(Env env, MirrorLoops loops, Runnable onDone) {
        Calls.serve(
                env.network(),
                PROTOCOL,
                (ask, reply) -> gather(
                        ask,
                        loops.all(),
                        new ArrayList<>(),
                        views -> env.execute(() -> reply.accept(new InUse(views)))));
        WarmUp warmUp = new WarmUp(env, loops, onDone);
        warmUp.ask(false);
        env.schedule(LIMIT, warmUp.left::clear);
        env.every(REPEAT, () -> {
            if (env.config().active(Role.GATEWAY).size() > Owners.COUNT && warmUp.fetching == 0) {
                warmUp.ask(true);
            }
        });
    }

    private void ask(boolean onlySubscribed) {
        String self = env.self().name();
        List<String> others = env.config().names(Role.GATEWAY).stream()
                .filter(name -> !name.equals(self))
                .toList();
        peers.forEach((name, peer) -> {
            if (!others.contains(name)) {
                peer.close();
            }
        });
        peers.keySet().retainAll(others);
        asking += others.size();
        for (String other : others) {
            peers.computeIfAbsent(other, _ -> new CallClient<>(env, other, PROTOCOL))
                    .call(new Ask(self, onlySubscribed), ASK_TIMEOUT, outcome -> {
                        asking--;
                        if (outcome instanceof Outcome.Done<InUse>(InUse answer)) {
                            answer.views()
                                    .forEach(followed ->
                                            left.putIfAbsent(followed.view().id(), followed));
                        }
                        proceed();
                    });
        }
        proceed();
    }

    /** Visits the loops in turn, and calls back on the last. */
    private static void gather(Ask ask, List<ShardFeeds> loops, List<Followed> views, Consumer<List<Followed>> then) {
        if (loops.isEmpty()) {
            then.accept(views);
            return;
        }
        loops.getFirst().env().execute(() -> {
            views.addAll(loops.getFirst().inUse(ask.gateway(), ask.onlySubscribed()));
            gather(ask, loops.subList(1, loops.size()), views, then);
        });
    }

    private void proceed() {
        while (fetching < AT_A_TIME && !left.isEmpty()) {
            Followed next = left.pollFirstEntry().getValue();
            Fetch fetch = new Fetch();
            fetching++;
            env.schedule(PATIENCE, fetch::end);
            ShardFeeds loop = loops.of(next.view());
            loop.env()
                    .execute(() -> loop.of(next.view())
                            .submit(next.view(), new KeyColumns(next.columns(), next.types()), fetch));
        }
        if (fetching == 0 && asking == 0) {
            onDone.run();
        }
    }

    private final class Fetch implements Request {
        private final AtomicBoolean ended = new AtomicBoolean();

        void end() {
            if (!ended.getAndSet(true)) {
                env.execute(() -> {
                    fetching--;
                    proceed();
                });
            }
        }

        @Override
        public boolean attempt(FollowedView view, Moment moment) {
            end();
            return true;
        }

        @Override
        public boolean leaves(Catalog catalog) {
            return false;
        }

        @Override
        public SqlState whenOutlived() {
            return SqlState.UNDEFINED_TABLE;
        }

        @Override
        public boolean isAbandoned() {
            return ended.get();
        }

        @Override
        public void fail(SqlError error) {
            end();
        }
    }
}
