package io.freshet.mirror.contents;

import io.freshet.catalog.IndexDef;
import io.freshet.catalog.ViewDef;
import io.freshet.expr.SqlType;
import io.freshet.mirror.runs.IndexKey;
import io.freshet.mirror.runs.Run;
import io.freshet.plan.read.AccessPath;
import io.freshet.plan.read.Indexes;
import io.freshet.runtime.Env;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Which indexes one view has: those that {@code CREATE INDEX} has asked for, and those that its readers' equalities have. */
final class ViewIndexes {
    private static final int MOST_AUTOMATIC = 8;
    private static final long LEAST_INDEXED_BYTES = 16 << 10;
    private static final Duration UNUSED_AFTER = Duration.ofMinutes(1);

    private final Env env;
    private final RunSet rows;

    /** With when each was last used. */
    private final Map<HashedKey, Long> automatic = new LinkedHashMap<>();

    private final Map<Indexes.Ordered, OrderedKey> declared = new LinkedHashMap<>();

    ViewIndexes(Env env, RunSet rows, KeyColumns first) {
        this.env = env;
        this.rows = rows;
        if (!first.isEmpty()) {
            automatic.put(new HashedKey(first), env.nanoTime());
            update();
        }
    }

    void declare(ViewDef view, List<IndexDef> wanted) {
        declared.clear();
        for (IndexDef index : wanted) {
            declared.put(
                    new Indexes.Ordered(index.name(), index.order(view)),
                    new OrderedKey(index.order(view), view.types()));
        }
        update();
    }

    /** Has the view indexed by these columns from now on, unless it is too small or has too many others. */
    boolean use(HashedKey key) {
        if (automatic.replace(key, env.nanoTime()) != null) {
            return true;
        }
        if (!mayAdd()) {
            return false;
        }
        automatic.values().removeIf(this::isUnused);
        automatic.put(key, env.nanoTime());
        update();
        return true;
    }

    /** What a read may choose from. */
    Indexes offer(List<SqlType> types, boolean mayWait) {
        return new Indexes() {
            @Override
            public List<SqlType> types() {
                return types;
            }

            @Override
            public List<List<Integer>> hashed() {
                List<List<Integer>> built = new ArrayList<>(automatic.size());
                for (HashedKey key : automatic.keySet()) {
                    if (rows.isBuilt(key)) {
                        built.add(key.columns().list());
                    }
                }
                return built;
            }

            @Override
            public boolean mayAddHashed() {
                return mayWait && (mayAdd() || !automatic.keySet().stream().allMatch(rows::isBuilt));
            }

            @Override
            public List<Ordered> ordered() {
                List<Ordered> built = new ArrayList<>(declared.size());
                declared.forEach((index, key) -> {
                    if (rows.isBuilt(key)) {
                        built.add(index);
                    }
                });
                return built;
            }

            @Override
            public boolean knowsTotal() {
                return true;
            }

            @Override
            public long count(AccessPath path) {
                if (path instanceof AccessPath.Scan) {
                    return rows.runs().stream().mapToLong(Run::size).sum();
                }
                long entries = 0;
                for (Search search : Search.of(path, types)) {
                    entries += search.count(rows.runs());
                }
                return entries;
            }
        };
    }

    private boolean mayAdd() {
        return rows.byteSize() >= LEAST_INDEXED_BYTES
                && (automatic.size() < MOST_AUTOMATIC
                        || automatic.values().stream().anyMatch(this::isUnused));
    }

    private boolean isUnused(long usedNanos) {
        return automatic.size() >= MOST_AUTOMATIC && env.nanoTime() - usedNanos > UNUSED_AFTER.toNanos();
    }

    private void update() {
        List<IndexKey> keys = new ArrayList<>(automatic.keySet());
        declared.values().stream().distinct().forEach(keys::add);
        rows.index(keys);
    }
}
