package io.freshet.sinks.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.core.Hashing;
import io.freshet.sinks.postgres.TableLayout.Index;
import io.freshet.sinks.postgres.TargetTable.Column;
import io.freshet.sinks.run.SinkColumns;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The unique index on a table's key. One that a sink makes has the key's values, which serves readers too. Once a key is too long for
 * that, it has hashes in place of texts.
 */
record KeyIndex(TargetTable table) {
    /** That of an index that a sink has made. */
    private static final String PREFIX = "freshet_key_";

    /** A B-tree's entry may have 2,704 bytes, and its header is smaller than a row's. */
    private static final int LONGEST_KEY_BYTES = 2700;

    /** Each type's function with a seed. */
    private static final Map<String, String> HASH_FUNCTIONS =
            Map.of("text", "hashtextextended", "character varying", "hashtextextended", "bpchar", "hashbpcharextended");

    /** Other arrays' hashes are alike for some values whatever the seed, as for 1 and -1. So those are hashed only if they are long. */
    private static final Set<String> WELL_HASHED_ARRAYS = Set.of("text[]", "character varying[]");

    /** These have no hash function. */
    private static final Set<String> UNHASHED_ARRAYS =
            Set.of("money[]", "bit[]", "bit varying[]", "tsvector[]", "tsquery[]");

    /** The indexes that a sink with another key has made. */
    static List<Index> formerIn(TableLayout layout, SinkColumns view) {
        return layout.indexes().stream()
                .filter(index -> index.name().startsWith(PREFIX) && index.isWhole() && !isOnKey(index, view))
                .toList();
    }

    boolean exists() {
        return all().findAny().isPresent();
    }

    /** Whether it also refuses a second key with nulls in it. */
    boolean enforcesKey() {
        return all().anyMatch(index ->
                index.takesNullsAsEqual() || table.key().stream().allMatch(Column::notNull));
    }

    Stream<Index> all() {
        return table.layout().indexes().stream().filter(index -> index.isWhole() && isOnKey(index, table.view()));
    }

    /** The forms in which a statement must compare a column of the key, to find the right row by the index. */
    List<UnaryOperator<String>> lookups(Column column) {
        return isHashed()
                ? Stream.concat(Stream.of(UnaryOperator.<String>identity()), hashesOf(column).stream())
                        .toList()
                : List.of(UnaryOperator.identity());
    }

    /** Whether a load could make room for a key that is too long. */
    boolean mayBecomeHashed() {
        return table.layout().isOwned()
                && table.layout().partitionKey().isEmpty()
                && table.key().stream().anyMatch(column -> !hashesOf(column).isEmpty())
                && !isHashed()
                && all().allMatch(index -> index.name().startsWith(PREFIX));
    }

    /**
     * Begins a load of these rows, by dropping an index that one of them would not fit.
     *
     * @return the statement that must end it, unless the table keeps its index
     */
    Optional<String> makeRoomFor(String rows, TargetConnection connection) throws SQLException {
        if (!mayBecomeHashed()
                || !connection.hasRows(rows + " WHERE pg_column_size(ROW(" + columns() + ")) > " + LONGEST_KEY_BYTES)) {
            return exists() ? Optional.empty() : Optional.of(definition(newName(PREFIX), columns()));
        }
        for (Index index : all().toList()) {
            connection.execute("DROP INDEX " + TargetTable.quoted(table.layout().schema(), index.name()));
        }
        List<String> entries = new ArrayList<>();
        for (Column column : table.key()) {
            if (isToBeHashed(column, rows, connection)) {
                hashesOf(column).forEach(hash -> entries.add(hash.apply(column.name())));
            } else {
                entries.add(column.name());
            }
        }
        // A hash index lets readers look up a long key, but has only one column.
        String forReaders = table.key().size() == 1
                ? "; CREATE INDEX ON " + table.quoted() + " USING hash (" + columns() + ")"
                : "";
        return Optional.of(definition(newName(hashedPrefix(table.view())), String.join(", ", entries)) + forReaders);
    }

    /** What the table's owner could run. */
    String suggestion() {
        return definition("", columns());
    }

    private boolean isToBeHashed(Column column, String rows, TargetConnection connection) throws SQLException {
        return !hashesOf(column).isEmpty()
                && (!column.type().endsWith("[]")
                        || WELL_HASHED_ARRAYS.contains(column.type())
                        || connection.hasRows(rows + " WHERE pg_column_size(ROW(" + column.name() + ")) > "
                                + LONGEST_KEY_BYTES / table.key().size()));
    }

    private String definition(String name, String entries) {
        return "CREATE UNIQUE INDEX " + name + "ON " + table.quoted() + " (" + entries + ") NULLS NOT DISTINCT";
    }

    private String columns() {
        return TargetTable.list(table.key(), ", ", Column::name);
    }

    private boolean isHashed() {
        return all().anyMatch(index -> index.name().startsWith(hashedPrefix(table.view())));
    }

    /** None if the index must have the value itself. Two seeds give 128 bits: no immutable function turns a text into bytes for SHA-256. */
    private List<UnaryOperator<String>> hashesOf(Column column) {
        if (column.type().equals("bytea")) {
            return List.of(value -> "sha256(" + value + ")");
        }
        boolean isHashedArray = column.type().endsWith("[]")
                && table.attributeOf(column).isBuiltIn()
                && !UNHASHED_ARRAYS.contains(column.type());
        String function = isHashedArray ? "hash_array_extended" : HASH_FUNCTIONS.get(column.type());
        return function == null
                ? List.of()
                : List.of(value -> function + "(" + value + ", 0)", value -> function + "(" + value + ", 1)");
    }

    private static String newName(String prefix) {
        return prefix + "%016x ".formatted(ThreadLocalRandom.current().nextLong());
    }

    /** The name tells of which columns its hashes are. */
    private static String hashedPrefix(SinkColumns view) {
        return PREFIX
                + "%016x_"
                        .formatted(Hashing.hash(
                                String.join("\0", TargetTable.keyNames(view)).getBytes(UTF_8)));
    }

    private static boolean isOnKey(Index index, SinkColumns view) {
        return index.name().startsWith(hashedPrefix(view))
                || Set.copyOf(index.columns()).equals(Set.copyOf(TargetTable.keyNames(view)));
    }
}
