package io.freshet.bench.data;

import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;

/** The contents of one workload's tables. */
public abstract sealed class Dataset permits LumenData, ChorusData {
    private final Workload workload;
    private final Map<Table, Rows> tables = new EnumMap<>(Table.class);

    Dataset(Workload workload) {
        this.workload = workload;
        workload.tables().forEach(table -> tables.put(table, new Rows(table)));
    }

    public final Workload workload() {
        return workload;
    }

    public final Rows rows(Table table) {
        return Objects.requireNonNull(tables.get(table));
    }

    public final long rowCount() {
        return tables.values().stream().mapToLong(Rows::slots).sum();
    }

    static int scaled(int count, double scale, int least) {
        return (int) Math.max(least, Math.round(count * scale));
    }
}
