package io.freshet.mysql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.Property;
import io.freshet.catalog.Rights;
import io.freshet.catalog.SourceDef;
import io.freshet.connect.api.Description;
import io.freshet.core.Check;
import io.freshet.core.ClusterVersion;
import io.freshet.core.Hashing;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Tools migrate a table by renaming another into its place, so views go by names, and a column's or a label's identity is made of its
 * name. Grants belong to a table's identity, which lasts only while that table is known to have kept its name. A successor has it as a
 * namesake, which views follow, and grants only by {@code REATTACH}.
 *
 * @param vacated the names that may have passed to other tables
 */
public record Identities(Catalog catalog, SourceDef source, Predicate<String> vacated) {
    static long of(long owner, String name) {
        return Hashing.combine(owner, Hashing.hash(name.getBytes(UTF_8))) >>> 2 | Description.LEAST_ID;
    }

    /** Whether anybody has a grant on a table, or has lost one that a default gave. */
    public static boolean isGuarded(long relation, SourceDef source, Catalog catalog) {
        Rights rights = catalog.rights();
        return hasGrants(relation, catalog)
                || !rights.defaultGrants(rights.ownerOf(source.id()), source.id(), relation)
                        .isEmpty();
    }

    private static boolean hasGrants(long relation, Catalog catalog) {
        return catalog.roles().all().stream().anyMatch(role -> role.grants().containsKey(relation));
    }

    /** For a table that may have had any name so far. */
    Identities suspecting() {
        return new Identities(catalog, source, _ -> true);
    }

    /** Before version 8 a table's identity is its name's. */
    boolean lapses(String name) {
        return ClusterVersion.spoken() >= 8 && vacated.test(name);
    }

    /**
     * Gives a new copy its identity.
     *
     * @param before the last that had its name, unless the name has been free since
     * @param replaces whether views may have read that
     */
    Followed give(Followed table, @Nullable TableDef before, boolean replaces) {
        String name = table.name();
        Upstream was = before == null ? null : Check.notNull(before.upstream(), "the table's upstream");
        List<Long> columns = table.upstream().columnIds();
        if (ClusterVersion.spoken() < 8) {
            return table.with(table.table().with(upstreamOf(table.table().relation(), columns, replaces)));
        }
        Upstream upstream = was != null && !lapses(name)
                ? upstreamOf(was.relation(), columns, replaces).namedAfter(was.namesakes())
                : upstreamOf(Description.newId(ThreadLocalRandom.current()), columns, replaces)
                        .namedAfter(namesakesOf(name, was));
        // The catalog withholds a default privilege from a table that may be one which left without it. It goes by the
        // name, as by an
        // oid. But among the first tables of another database it suspects all, which suits one that may have been
        // renamed.
        String database = source.servers().getFirst().database() + (lapses(name) ? "/" + upstream.relation() : "");
        Upstream.Original original =
                new Upstream.Original(database, of(source.id(), name), 0, List.of(), 0, 0, null, null);
        return table.with(table.table().with(upstream.describing(name, null, original)));
    }

    static Upstream upstreamOf(long relation, List<Long> columns, boolean replaces) {
        return new Upstream(relation, columns, 0, Upstream.COPYING, replaces, Upstream.Heirs.NONE, null, null);
    }

    /** The last one, and those before it whose grants have yet to be reattached or forgotten. */
    private List<Long> namesakesOf(String name, @Nullable Upstream was) {
        List<Long> namesakes = new ArrayList<>();
        if (was != null) {
            // One that was never whole may have been seen ahead of its renaming, and taken for new, with a new table's
            // defaults.
            if (was.replaces() || was.copiedAt() != Upstream.COPYING) {
                namesakes.add(was.relation());
            }
            was.namesakes().stream().filter(each -> hasGrants(each, catalog)).forEach(namesakes::add);
        } else {
            catalog.properties(Property.Departed.class)
                    .filter(each -> each.object() == source.id() && name.equals(each.name()))
                    .forEach(each -> namesakes.add(each.table()));
        }
        return namesakes;
    }
}
