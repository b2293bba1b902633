package io.freshet.mysql.server;

import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * What a server replicates.
 *
 * @param running whether it receives another server's log, or is trying to
 * @param filters whether it leaves out more than the tables of {@code mysql}, as hosts do
 * @param received what it has got, applied or not
 */
public record Channels(boolean running, boolean filters, Gtids received) {
    public static final Channels NONE = new Channels(false, false, Gtids.NONE);

    private static final List<String> OF_TABLES = List.of("Replicate_Ignore_Table", "Replicate_Wild_Ignore_Table");

    /** Those of databases go by a session's default one, so even {@code mysql} can hide DDL on any table. */
    private static final List<String> OTHERS = List.of(
            "Replicate_Do_DB",
            "Replicate_Ignore_DB",
            "Replicate_Do_Table",
            "Replicate_Wild_Do_Table",
            "Replicate_Rewrite_DB");

    static Channels of(Session session) throws IOException {
        List<Map<String, String>> all = session.records("SHOW REPLICA STATUS");
        List<String> tables = valuesOf(all, OF_TABLES);
        boolean isOfHost = valuesOf(all, OTHERS).isEmpty()
                && tables.stream().allMatch(names -> names.matches("(mysql\\.[^,]*(,|$))+"));
        return new Channels(
                valuesOf(all, List.of("Replica_IO_Running")).stream().anyMatch(state -> !state.equals("No")),
                !isOfHost,
                Gtids.parse(String.join(",", valuesOf(all, List.of("Retrieved_Gtid_Set")))));
    }

    private static List<String> valuesOf(List<Map<String, String>> channels, List<String> fields) {
        return channels.stream()
                .flatMap(channel -> fields.stream().map(field -> channel.getOrDefault(field, "")))
                .filter(value -> !value.isEmpty())
                .toList();
    }
}
