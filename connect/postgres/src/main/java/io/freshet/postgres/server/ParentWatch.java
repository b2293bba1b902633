package io.freshet.postgres.server;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Notices that a table may have had a partition or child for a while. One that came and went, and was then dropped, leaves
 * no row in the catalog and nothing in the stream. But its coming made the server, a standby too, parse again every
 * prepared statement that names the parent, and the literal {@code 'now'} says when a statement was last parsed.
 *
 * <p>One statement names all parents. Only when that has stirred is each one's own asked.
 */
@SuppressWarnings("InlineFormatString") // Long queries read better with names.
final class ParentWatch {
    /** A table's first member changes its own row in the catalog. */
    private static final String PARENTS = """
            WITH RECURSIVE above(parent, oid) AS (
              SELECT oid, oid FROM pg_class WHERE relhassubclass AND oid = ANY (%s)
              UNION SELECT parent, inhparent FROM above JOIN pg_inherits ON inhrelid = oid)
            TABLE above""";

    /** A regclass names a table without locking it. */
    private static final String PREPARE = "PREPARE %s AS SELECT 'now'::timestamptz WHERE ARRAY[%s] IS NOT NULL";

    private static final String ALL = "parents";

    private final Session session;
    private final Map<Long, String> parsedAt = new HashMap<>();
    private final Set<Long> stirred = new HashSet<>();

    /** For each parent, itself and all that it is a member of. */
    private Map<Long, List<Long>> lineages = Map.of();

    private String allParsedAt = "";

    ParentWatch(Session session) {
        this.session = session;
    }

    /** Watches those of these tables that have had a member. */
    void watch(Set<Long> relations) throws SQLException {
        Map<Long, List<Long>> before = lineages;
        lineages =
                session
                        .all(
                                PARENTS.formatted(Session.oids(relations)),
                                row -> Map.entry(row.getLong(1), row.getLong(2)))
                        .stream()
                        .collect(Collectors.groupingBy(
                                Map.Entry::getKey,
                                TreeMap::new,
                                Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
        if (lineages.keySet().equals(before.keySet())) {
            return;
        }
        List<String> statements = new ArrayList<>(before.isEmpty() ? List.of() : List.of("DEALLOCATE " + ALL));
        before.forEach((oid, lineage) -> {
            if (!lineages.containsKey(oid)) {
                statements.add("DEALLOCATE " + nameOf(oid));
                parsedAt.remove(oid);
                stirred.addAll(lineage);
            }
        });
        lineages.forEach((oid, lineage) -> {
            if (!before.containsKey(oid)) {
                statements.add(prepare(nameOf(oid), List.of(oid)));
                stirred.addAll(lineage);
            }
        });
        if (!lineages.isEmpty()) {
            statements.add(prepare(ALL, lineages.keySet()));
        }
        session.execute(String.join("; ", statements));
        allParsedAt = "";
    }

    /**
     * Asks which parents have stirred. The catalog must be read afterwards: a child's coming stirs its parent and its going need
     * not, so one that is not in the catalog then must have gone.
     */
    void ask() throws SQLException {
        String before = allParsedAt;
        allParsedAt = lineages.isEmpty() ? before : session.one("EXECUTE " + ALL, row -> row.getString(1));
        if (!allParsedAt.equals(before)) {
            List<String> times = session.all(
                    lineages.keySet().stream()
                            .map(oid -> "EXECUTE " + nameOf(oid))
                            .collect(Collectors.joining("; ")),
                    row -> row.getString(1));
            int next = 0;
            for (Map.Entry<Long, List<Long>> parent : lineages.entrySet()) {
                String time = times.get(next++);
                if (!time.equals(parsedAt.put(parent.getKey(), time))) {
                    stirred.addAll(parent.getValue());
                }
            }
        }
    }

    /** Since the last call, the parents that were found to have stirred or were not always watched, and all above them. */
    Set<Long> takeStirred() {
        Set<Long> taken = Set.copyOf(stirred);
        stirred.clear();
        return taken;
    }

    private static String nameOf(long parent) {
        return "parent_" + parent;
    }

    private static String prepare(String name, Collection<Long> oids) {
        return PREPARE.formatted(
                name, oids.stream().map(oid -> "'" + oid + "'::regclass").collect(Collectors.joining(", ")));
    }
}
