package io.freshet.bench.traffic;

import io.freshet.bench.data.LumenData;
import io.freshet.bench.data.Table;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** What all kinds of traffic share: the rows, their locks, and the time of day. */
final class World {
    /** The time of day follows the commits, not a clock, so that a seed always gives the same rows. */
    private static final int COMMITS_PER_SECOND = 1000;

    private final LumenData data;
    private final Map<Table, LockedTable> tables = new EnumMap<>(Table.class);
    private long commits;

    World(LumenData data) {
        this.data = data;
        for (Table table : data.workload().tables()) {
            tables.put(table, new LockedTable(data.rows(table), data.dice().random()));
        }
    }

    LumenData data() {
        return data;
    }

    LockedTable table(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }

    int now() {
        return LumenData.START_TIME + (int) (commits / COMMITS_PER_SECOND);
    }

    void acknowledged(Commit commit) {
        commits++;
        for (Change change : commit.changes()) {
            table(change.table()).acknowledged(change);
        }
    }
}
