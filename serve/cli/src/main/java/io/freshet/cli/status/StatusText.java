package io.freshet.cli.status;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A cluster's status as three tables. */
public final class StatusText {
    private StatusText() {}

    public static String of(ClusterStatus status) {
        String nodes = table(
                status.nodes(),
                cells("NODE", "ROLE", "STATE", "PID", "MACHINE", "NOTE"),
                node -> cells(
                        node.name(),
                        node.role().label(),
                        state(node),
                        node.pid(),
                        (node.machine() + " " + node.zone()).strip(),
                        note(node)));
        String sources = table(
                status.sources(),
                cells("SOURCE", "HEAD", "REPLAYED"),
                source -> cells(source.name(), source.head(), replicas(source)));
        String views = table(
                status.views(),
                cells("VIEW", "LAG MS", "FRONTIER", "WORKERS", "WAITING FOR"),
                view -> cells(
                        view.name(),
                        view.lagMs(),
                        view.frontier(),
                        String.join(",", view.workers()),
                        view.waitingFor()));
        return String.join(
                "\n", nodes, sources, status.viewsKnown() ? views : "Views are unknown: no gateway answered.\n");
    }

    private static String state(ClusterStatus.Node node) {
        if (!node.up()) {
            return node.pid() == null ? "stopped" : "silent";
        }
        if (!node.ready()) {
            return "not ready";
        }
        if (node.draining()) {
            return "draining";
        }
        return node.leader() ? "leader" : "ready";
    }

    private static String note(ClusterStatus.Node node) {
        return node.sqlPort() == 0
                ? node.detail()
                : "SQL on " + node.sqlPort() + ", HTTP on " + node.httpPort() + ". " + node.detail();
    }

    private static String replicas(ClusterStatus.Source source) {
        return source.replicas().stream()
                .map(replica -> replica.node() + " " + Objects.toString(replica.replayed(), "-"))
                .collect(Collectors.joining(", "));
    }

    private static List<String> cells(@Nullable Object... values) {
        return Arrays.stream(values).map(value -> Objects.toString(value, "-")).toList();
    }

    private static <T> String table(List<T> items, List<String> heading, Function<T, List<String>> toCells) {
        List<List<String>> rows = new ArrayList<>(List.of(heading));
        items.stream().map(toCells).forEach(rows::add);
        StringBuilder format = new StringBuilder();
        for (int i = 0; i < heading.size(); i++) {
            int column = i;
            format.append("%-")
                    .append(rows.stream()
                                    .mapToInt(row -> row.get(column).length())
                                    .max()
                                    .orElseThrow()
                            + 2)
                    .append('s');
        }
        return rows.stream()
                .map(row -> String.format(format.toString(), row.toArray()).stripTrailing() + "\n")
                .collect(Collectors.joining());
    }
}
