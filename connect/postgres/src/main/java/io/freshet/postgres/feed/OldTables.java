package io.freshet.postgres.feed;

import io.freshet.core.ClusterVersion;
import io.freshet.plan.Upstream;
import io.freshet.postgres.decode.Followed;
import io.freshet.postgres.server.Session;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Gives tables their {@link Upstream.Original#lastOldOid}, by which default privileges tell a new table from one that a dump has brought. */
final class OldTables {
    private static final String HIGHEST = "SELECT max(oid::int8) FROM pg_class WHERE relkind IN ('r', 'p')";

    private OldTables() {}

    /**
     * Gives it to those that are due. If no table of that database has it, all that are there now count as old.
     *
     * @param known the source's tables so far
     */
    static List<Followed> marked(List<Followed> tables, Predicate<Followed> isDue, List<Followed> known, Session server)
            throws SQLException {
        Optional<String> database = tables.stream()
                .filter(isDue)
                .map(table -> table.upstream().original())
                .filter(Objects::nonNull)
                .map(Upstream.Original::database)
                .findFirst();
        if (database.isEmpty() || ClusterVersion.spoken() < 8) {
            return tables;
        }
        Optional<Long> noted = known.stream()
                .map(table -> table.upstream().original())
                .filter(original -> original != null && original.database().equals(database.get()))
                .flatMap(original -> Stream.ofNullable(original.lastOldOid()))
                .findFirst();
        long oid = noted.isPresent() ? noted.get() : server.one(HIGHEST, row -> row.getLong(1));
        return tables.stream()
                .map(table -> isDue.test(table)
                        ? table.with(table.upstream().withOriginal(original -> original.with(original.witness(), oid)))
                        : table)
                .toList();
    }
}
