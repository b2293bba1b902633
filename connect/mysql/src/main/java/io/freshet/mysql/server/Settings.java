package io.freshet.mysql.server;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a server's settings mean for following it.
 *
 * @param objections why it can't be followed, each with what mends that
 * @param asReplica further ones, unless it is the primary
 * @param logsCascades whether its log has the rows that foreign keys change
 * @param replicates whether it receives another server's log, or is trying to
 */
public record Settings(
        boolean isOfKnownVersion,
        List<String> objections,
        List<String> asReplica,
        boolean logsCascades,
        boolean replicates) {
    private static final int ACCESS_DENIED = 1227;

    private record Need(String name, String value, String remedy) {
        Need(String name, String value) {
            this(name, value, "run SET PERSIST " + name + " = '" + value + "'");
        }
    }

    private static final List<Need> OF_ALL = List.of(
            new Need("log_bin", "ON", "start it without skip-log-bin"),
            new Need("gtid_mode", "ON", "start it with gtid_mode=ON and enforce_gtid_consistency=ON"),
            new Need("binlog_format", "ROW"),
            new Need("binlog_row_image", "FULL"),
            new Need("binlog_row_value_options", ""),
            new Need("binlog_order_commits", "ON"));

    private static final List<Need> OF_REPLICAS = List.of(
            new Need("log_replica_updates", "ON", "start it with log_replica_updates=ON"),
            new Need(
                    "replica_preserve_commit_order",
                    "ON",
                    "run STOP REPLICA; SET PERSIST replica_preserve_commit_order = ON; START REPLICA"));

    private static final String NAME_CASE = "lower_case_table_names";
    private static final String NATIVE_KEYS = "innodb_native_foreign_keys";

    /** The places of {@code Replicate_Do_DB} to {@code Replicate_Wild_Ignore_Table} in a replica's status. */
    private static final int FIRST_FILTER = 12;

    private static final int FILTERS = 6;

    /** That of {@code Replica_IO_Running}. */
    private static final int RECEIVER_RUNNING = 10;

    public static Settings of(Session session, String database) throws IOException {
        String names = Stream.concat(
                        Stream.of("version", NATIVE_KEYS, NAME_CASE),
                        Stream.concat(OF_ALL.stream(), OF_REPLICAS.stream()).map(Need::name))
                .collect(Collectors.joining("', '", "('", "')"));
        Map<String, String> values = session.rows("SHOW GLOBAL VARIABLES WHERE Variable_name IN " + names).stream()
                .collect(Collectors.toMap(List::getFirst, List::getLast));
        String version = values.getOrDefault("version", "");
        if (!version.matches("(8\\.4|9)\\..*")) {
            return new Settings(
                    false,
                    List.of("is of version " + version + ", and Freshet follows MySQL 8.4 and 9"),
                    List.of(),
                    false,
                    false);
        }
        List<String> objections = unmet(OF_ALL, values);
        List<String> asReplica = unmet(OF_REPLICAS, values);
        if ("2".equals(values.get(NAME_CASE))) {
            objections.add(
                    "has " + NAME_CASE + " = 2, under which its log and its catalog may spell a name differently");
        }
        List<List<String>> channels = List.of();
        try {
            session.rows("SHOW REPLICAS");
            for (List<String> status : session.rows("SHOW BINARY LOG STATUS")) {
                if (!(status.get(2).isEmpty()
                                || List.of(status.get(2).split(",", -1)).contains(database))
                        || List.of(status.get(3).split(",", -1)).contains(database)) {
                    objections.add(
                            "leaves the database out of its log: start it without binlog-do-db and binlog-ignore-db");
                }
            }
            channels = session.rows("SHOW REPLICA STATUS");
            if (channels.stream().anyMatch(Settings::hasFilters)) {
                asReplica.add("filters what it replicates: start it without the replicate-* options, or leave it out");
            }
        } catch (IOException e) {
            if (Session.codeOf(e) != ACCESS_DENIED) {
                throw e;
            }
            objections.add(
                    "keeps its log from Freshet's user: run GRANT REPLICATION SLAVE, REPLICATION CLIENT ON *.* TO "
                            + session.account());
        }
        return new Settings(
                true,
                objections,
                asReplica,
                "OFF".equals(values.get(NATIVE_KEYS)),
                channels.stream()
                        .anyMatch(status -> !status.get(RECEIVER_RUNNING).equals("No")));
    }

    /** Whether a stream that began under the other may go on. */
    public boolean isLike(Settings other) {
        return objections.equals(other.objections)
                && asReplica.equals(other.asReplica)
                && logsCascades == other.logsCascades;
    }

    /** A setting that the server lacks has been fixed at the value that is needed. */
    private static List<String> unmet(List<Need> needs, Map<String, String> values) {
        return needs.stream()
                .filter(need -> !values.getOrDefault(need.name(), need.value()).equals(need.value()))
                .map(need -> "has " + need.name() + " = " + values.get(need.name()) + ": " + need.remedy())
                .collect(Collectors.toCollection(ArrayList::new));
    }

    /** Hosts leave out tables of their own. Every other of these fields says what to take, and not what to leave. */
    private static boolean hasFilters(List<String> status) {
        for (int filter = 0; filter < FILTERS; filter++) {
            String names = status.get(FIRST_FILTER + filter);
            if (!names.isEmpty() && (filter % 2 == 0 || !names.matches("(mysql(\\.[^,]*)?(,|$))+"))) {
                return true;
            }
        }
        return false;
    }
}
