package io.freshet.postgres.feed;

import io.freshet.connect.api.UsedNames;
import io.freshet.connect.api.UsedNames.Verdict;
import io.freshet.expr.TypeDetail.Enumeration;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import io.freshet.plan.Upstream;
import io.freshet.postgres.server.Layout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Compares the names that a statement has used with the tables that a primary has now. */
public record NameCheck(UsedNames used) {
    public Verdict on(Layout layout) {
        Map<Long, String> names =
                TableNames.of(used.catalog(), used.source(), layout).giveTo(layout);
        Map<String, Layout.Table> holders = new HashMap<>();
        layout.tables().forEach(table -> holders.put(names.get(table.oid()), table));
        LostSchemas lost = new LostSchemas(used.source(), used.tables(), layout);
        for (TableDef table : used.named()) {
            Layout.Table holder = holders.get(table.name());
            // Without its oid, the name that a table will have is only a guess.
            if (holder == null && table.original() != null) {
                return new Verdict.Gone(table);
            }
            if (holder == null
                    || !is(table, holder, lost)
                    || (used.use() == UsedNames.Use.COLUMNS && !hasItsColumns(table, holder))) {
                return new Verdict.Changed("table " + table.qualifiedName());
            }
        }
        for (TableDef table : used.use() == UsedNames.Use.MEMBERS ? used.tables() : List.<TableDef>of()) {
            Layout.Table holder = holders.get(table.name());
            if (holder != null
                    && !is(table, holder, lost)
                    && used.tables().stream().noneMatch(other -> is(other, holder, lost))) {
                return new Verdict.Changed("table " + table.qualifiedName());
            }
        }
        List<Enumeration> present = UsedNames.enumsIn(layout.tables().stream()
                .flatMap(table -> table.columns().stream())
                .map(Layout.Column::type));
        return used.enums().stream()
                .filter(known -> isRenamed(known, present))
                .findFirst()
                .<Verdict>map(known -> new Verdict.Changed("type " + known.name()))
                .orElseGet(Verdict.Same::new);
    }

    /** A table whose oid was not kept is known by the identity that was made from that, unless it shares it. */
    private boolean is(TableDef table, Layout.Table now, LostSchemas lost) {
        Upstream.Original original = table.original();
        return original != null
                ? original.oid() == now.oid()
                : used.catalog().relationOf(table) == table.relation()
                        && lost.originalOf(table)
                                .filter(found -> found.oid() == now.oid())
                                .isPresent();
    }

    /** An enum's labels are part of its type. An earlier release may have described the same type otherwise. */
    private static boolean hasItsColumns(TableDef table, Layout.Table now) {
        Upstream.Original original = table.original();
        List<ColumnDef> known = table.visibleColumns();
        List<Layout.Column> present = now.columns();
        return known.stream()
                        .map(ColumnDef::name)
                        .toList()
                        .equals(present.stream().map(Layout.Column::name).toList())
                && (original == null
                        || original.numbers()
                                .equals(present.stream()
                                        .map(Layout.Column::number)
                                        .toList()))
                && (table.sqlName() == null
                        || ColumnDef.types(known)
                                .equals(present.stream()
                                        .map(Layout.Column::type)
                                        .toList()));
    }

    /** Labels are known by their oids. If none of those is left, only a type that reads the same is sure to mean the same. */
    private boolean isRenamed(Enumeration known, List<Enumeration> present) {
        for (Enumeration now : present) {
            Enumeration version = new Enumeration(
                    now.schema(),
                    now.name(),
                    now.labels(),
                    now.ids().stream().map(oid -> idIn(known, oid)).toList());
            if (known.isVersionOf(version)) {
                return known.labels().stream().anyMatch(label -> !label.equals(known.labelIn(version, label)))
                        || (used.casts().contains(known) && !isNamesake(known, now));
            }
        }
        return present.stream().anyMatch(now -> isNamesake(known, now) && !known.equals(now));
    }

    /** The id that the enum has for the label with this oid. Earlier releases took the oid itself. */
    private long idIn(Enumeration known, long oid) {
        Upstream.Original original = used.tables().getFirst().original();
        return (original == null ? LongStream.rangeClosed(0, used.source().resyncs()) : LongStream.of(original.salt()))
                .map(salt -> Schema.identityOf(used.source(), salt, oid))
                .filter(known.ids()::contains)
                .findFirst()
                .orElse(oid);
    }

    private static boolean isNamesake(Enumeration one, Enumeration other) {
        return one.schema().equals(other.schema()) && one.name().equals(other.name());
    }
}
