package io.freshet.mirror.forward;

import io.freshet.catalog.ViewDef;
import io.freshet.core.Frontier;
import io.freshet.expr.Expr;
import io.freshet.mirror.Mirror;
import io.freshet.plan.read.Wanted;
import io.freshet.runtime.Env;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The views that this gateway mirrors for a while though it doesn't own them, so that two owners are no limit to one view's readers. */
final class LocalViews {
    private static final int MANY_READS_A_SECOND = 200;

    private static final Duration STAY = Duration.ofMinutes(1);
    private static final long SECOND_NANOS = Duration.ofSeconds(1).toNanos();

    private final Env env;
    private final Mirror own;
    private final Set<Long> views = ConcurrentHashMap.newKeySet();
    private final Long2IntOpenHashMap reads = new Long2IntOpenHashMap();

    private long second;

    LocalViews(Env env, Mirror own) {
        this.env = env;
        this.own = own;
    }

    /** Any thread may ask. The other methods are for the loop. */
    boolean contains(ViewDef view) {
        return views.contains(view.id());
    }

    void add(ViewDef view) {
        if (views.add(view.id())) {
            env.schedule(STAY, () -> views.remove(view.id()));
        }
    }

    void countRead(ViewDef view, Expr filter) {
        long now = env.nanoTime() / SECOND_NANOS;
        if (now != second) {
            second = now;
            reads.clear();
        }
        if (reads.addTo(view.id(), 1) == MANY_READS_A_SECOND) {
            addOnceFetched(view, filter);
        }
    }

    private void addOnceFetched(ViewDef view, Expr filter) {
        var _ = own.read(view, filter, new Wanted.First(List.of(), 1), Frontier.EMPTY)
                .thenRunAsync(() -> add(view), env);
    }
}
