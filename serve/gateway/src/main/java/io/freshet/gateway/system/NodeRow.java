package io.freshet.gateway.system;

import static io.freshet.expr.SqlType.BOOLEAN;
import static io.freshet.expr.SqlType.FLOAT8;
import static io.freshet.expr.SqlType.INT4;
import static io.freshet.expr.SqlType.INT8;
import static io.freshet.expr.SqlType.TEXT;

import io.freshet.catalog.access.Roles;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.auth.User;
import io.freshet.runtime.Env;
import io.freshet.runtime.config.NodeSpec;
import io.freshet.runtime.roll.Heard;
import io.freshet.runtime.roll.RollReader;
import io.freshet.runtime.roll.Vitals;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A row of {@code freshet.nodes}.
 *
 * @param vitals its last heartbeat, or null if it is silent
 */
record NodeRow(NodeSpec spec, @Nullable Vitals vitals) {
    static final SystemRelation RELATION = SystemRelation.fetched("freshet.nodes", NodeRow::fetch)
            .column("name", TEXT, row -> row.spec.name())
            .column("role", TEXT, row -> row.spec.role().label())
            .column("source", TEXT, row -> row.spec.source())
            .column("shard", INT4, row -> orNull(row.spec.shard()))
            .column("machine", TEXT, row -> row.spec.machine())
            .column("zone", TEXT, row -> row.spec.zone().isEmpty() ? null : row.spec.zone())
            .column("host", TEXT, row -> row.spec.host())
            .column("sql_port", INT4, row -> orNull(row.spec.sqlPort()))
            .column("http_port", INT4, row -> orNull(row.spec.httpPort()))
            .column("draining", BOOLEAN, row -> row.spec.draining())
            .column("up", BOOLEAN, row -> row.vitals != null)
            .column(
                    "ready",
                    BOOLEAN,
                    row -> row.vitals != null && row.vitals.status().ready())
            .column(
                    "leader",
                    BOOLEAN,
                    row -> row.vitals != null && row.vitals.status().leader())
            .column(
                    "position",
                    INT8,
                    row -> row.spec.source() == null
                            ? null
                            : row.of(heard -> heard.status().position()))
            .column("detail", TEXT, row -> row.of(heard -> heard.status().detail()))
            .column("cpu_cores", FLOAT8, row -> row.of(heard -> Datum.ofDouble((double) heard.milliCores() / 1000)))
            .column("resident_bytes", INT8, row -> row.of(Vitals::residentBytes))
            .build();

    private static CompletableFuture<List<NodeRow>> fetch(Caller caller, Job job) {
        if (!caller.user().isMonitor(caller.cluster().catalog())) {
            throw User.denied("to list the nodes: only a member of " + Roles.MONITOR.name() + " may");
        }
        Env env = caller.cluster().env();
        RollReader roll = caller.cluster().roll();
        CompletableFuture<Map<String, Heard>> answer = job.newWait();
        roll.refresh(() -> answer.complete(roll.heard()));
        return answer.thenApply(heard -> {
            List<NodeRow> rows = env.config().nodes().stream()
                    .map(node -> of(node, heard.get(node.name()), env.nanoTime()))
                    .toList();
            if (rows.stream().allMatch(row -> row.vitals == null)) {
                throw new SqlException(
                        SqlState.CANNOT_CONNECT_NOW,
                        "no voter of the controller answers, and they keep the nodes' heartbeats");
            }
            return rows;
        });
    }

    private static NodeRow of(NodeSpec node, @Nullable Heard heard, long nowNanos) {
        return new NodeRow(node, heard != null && heard.isRecent(nowNanos) ? heard.vitals() : null);
    }

    private @Nullable Object of(Function<Vitals, Object> part) {
        return vitals == null ? null : part.apply(vitals);
    }

    private static @Nullable Integer orNull(int number) {
        return number == 0 ? null : number;
    }
}
