package io.freshet.mysql.server;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What a server's settings mean for following it.
 *
 * @param objections why it can't be followed, each with what mends that
 * @param asReplica further ones, unless it is the primary
 * @param logsCascades whether its log has the rows that foreign keys change
 * @param logsAll false if it commits what no log will ever have
 * @param foldsNames whether it keeps and logs tables' names in lower case
 * @param group the series in which its replication group commits, or empty
 */
public record Settings(
        boolean isOfKnownVersion,
        List<String> objections,
        List<String> asReplica,
        boolean logsCascades,
        boolean logsAll,

        boolean foldsNames,
        String group,
        Channels channels) {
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
            new Need("binlog_order_commits", "ON"),
            new Need(
                    "group_replication_single_primary_mode",
                    "ON",
                    "run SELECT group_replication_switch_to_single_primary_mode()"));

    private static final List<Need> OF_REPLICAS = List.of(
            new Need("log_replica_updates", "ON", "start it with log_replica_updates=ON"),
            new Need(
                    "replica_preserve_commit_order",
                    "ON",
                    "run STOP REPLICA; SET PERSIST replica_preserve_commit_order = ON; START REPLICA"),
            new Need("replica_skip_errors", "OFF", "start it without replica-skip-errors"),
            new Need("replica_exec_mode", "STRICT"),
            new Need("replica_type_conversions", ""));

    private static final String NAME_CASE = "lower_case_table_names";
    private static final String NATIVE_KEYS = "innodb_native_foreign_keys";
    private static final String GROUP = "group_replication_group_name";

    public static Settings of(Session session) throws IOException {
        String names = Stream.concat(
                        Stream.of("version", NATIVE_KEYS, NAME_CASE, GROUP),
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
                    true,
                    false,
                    "",
                    Channels.NONE);
        }
        List<String> objections = unmet(OF_ALL, values);
        List<String> asReplica = unmet(OF_REPLICAS, values);
        if ("2".equals(values.get(NAME_CASE))) {
            objections.add(
                    "has " + NAME_CASE + " = 2, under which its log and its catalog may spell a name differently");
        }
        boolean logsAll = "ON".equals(values.get("log_bin"));
        Channels channels = Channels.NONE;
        try {
            session.rows("SHOW REPLICAS");
            // These go by a session's default database, so any of them can hide DDL on any table.
            if (session.rows("SHOW BINARY LOG STATUS").stream()
                    .anyMatch(
                            status -> !status.get(2).isEmpty() || !status.get(3).isEmpty())) {
                logsAll = false;
                objections.add("leaves statements out of its log: start it without binlog-do-db and binlog-ignore-db");
            }
            channels = Channels.of(session);
            if (channels.filters()) {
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
                logsAll,
                "1".equals(values.get(NAME_CASE)),
                values.getOrDefault(GROUP, ""),
                channels);
    }

    /** Whether it receives another server's log, or is trying to. */
    public boolean replicates() {
        return channels.running();
    }

    /** Those of a set that a server with these settings and this UUID can have committed first. */
    public Gtids own(Gtids set, String uuid) {
        return group.isEmpty() ? set.from(uuid) : set.from(uuid).union(set.from(group.toLowerCase(Locale.ROOT)));
    }

    /** Whether a stream that began under the other may go on. */
    public boolean isLike(Settings other) {
        return objections.equals(other.objections) && logsCascades == other.logsCascades;
    }

    /** A setting that the server lacks has been fixed at the value that is needed. */
    private static List<String> unmet(List<Need> needs, Map<String, String> values) {
        return needs.stream()
                .filter(need -> !values.getOrDefault(need.name(), need.value()).equals(need.value()))
                .map(need -> "has " + need.name() + " = " + values.get(need.name()) + ": " + need.remedy())
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
