package io.freshet.catalog;

import io.freshet.catalog.CatalogEntry.Kind;
import io.freshet.core.Check;
import io.freshet.core.Frontier;
import io.freshet.core.codec.Tag;
import io.freshet.plan.ColumnDef;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The entries by which one version of a catalog differs from the one before. Applying it follows no rule of SQL, so it gives the
 * same catalog on every node and in every later release.
 *
 * @param puts for each kind, in the order of their places
 */
public record CatalogDelta(long version, List<CatalogEntry.Key> removed, List<Put> puts) {
    /** An entry that is new or has changed. */
    public sealed interface Put {
        /** Among the entries of its kind, in the new version. */
        int place();
    }

    @Tag(1)
    public record Written(int place, CatalogEntry entry) implements Put {}

    /** A definition of the earlier version, at another stage. A switch would otherwise write all its plans twice while readers wait. */
    @Tag(2)
    public record Moved(int place, Kind stage, long definition, ViewDef.@Nullable Switch since) implements Put {}

    public static CatalogDelta between(Catalog before, Catalog after) {
        List<CatalogEntry> old = before.entries();
        Map<CatalogEntry.Key, Integer> unmatched = new LinkedHashMap<>();
        for (int i = 0; i < old.size(); i++) {
            unmatched.put(old.get(i).key(), i);
        }
        List<Put> puts = new ArrayList<>();
        for (List<CatalogEntry> entries : byKind(after.entries()).values()) {
            int lastKept = -1;
            for (int place = 0; place < entries.size(); place++) {
                CatalogEntry entry = entries.get(place);
                Integer was = unmatched.remove(entry.key());
                if (was != null && was > lastKept && isSame(old.get(was), entry)) {
                    lastKept = was;
                } else {
                    puts.add(put(place, entry, before));
                }
            }
        }
        return new CatalogDelta(after.version(), List.copyOf(unmatched.keySet()), puts);
    }

    /** No type's equality looks at the ids of an enum's labels. */
    @SuppressWarnings("ReferenceEquality") // Versions share nearly all their tables.
    private static boolean isSame(CatalogEntry old, CatalogEntry entry) {
        return switch (old) {
            case CatalogEntry.View(Kind _, ViewDef was)
            when entry instanceof CatalogEntry.View now -> was.isCopyOf(now.view()) && old.equals(entry);
            case CatalogEntry.Table(TableDef was)
            when entry instanceof CatalogEntry.Table(TableDef now) ->
                was == now
                        || (was.equals(now) && ColumnDef.labelIds(was.types()).equals(ColumnDef.labelIds(now.types())));
            default -> old.equals(entry);
        };
    }

    private static Put put(int place, CatalogEntry entry, Catalog before) {
        return entry instanceof CatalogEntry.View(Kind stage, ViewDef view)
                        && before.view(view.id()).filter(view::isCopyOf).isPresent()
                ? new Moved(place, stage, view.id(), view.since())
                : new Written(place, entry);
    }

    public Catalog applyTo(Catalog before) {
        Check.that(before.version() + 1 == version, "catalog %s can't follow %s", version, before.version());
        List<CatalogEntry> added =
                puts.stream().map(put -> entryOf(put, before)).toList();
        Set<CatalogEntry.Key> gone = new HashSet<>(removed);
        added.forEach(entry -> gone.add(entry.key()));
        Map<Kind, List<CatalogEntry>> kinds = byKind(before.entries().stream()
                .filter(entry -> !gone.contains(entry.key()))
                .toList());
        for (int i = 0; i < puts.size(); i++) {
            kinds.computeIfAbsent(added.get(i).key().kind(), _ -> new ArrayList<>())
                    .add(puts.get(i).place(), added.get(i));
        }
        return Catalog.of(new Catalog.Snapshot(
                version, kinds.values().stream().flatMap(List::stream).toList()));
    }

    private static CatalogEntry entryOf(Put put, Catalog before) {
        return switch (put) {
            case Written written -> written.entry;
            case Moved moved ->
                new CatalogEntry.View(
                        moved.stage, before.view(moved.definition).orElseThrow().withSwitch(moved.since));
        };
    }

    /** This delta of a switch, at the point in the log of moments that it has turned out to have. */
    public CatalogDelta at(CatalogChange.SwitchViews point, Catalog before) {
        Set<Long> unambiguous = new HashSet<>(Objects.requireNonNullElse(point.unambiguous(), List.of()));
        List<Put> placed = new ArrayList<>();
        for (Put put : puts) {
            if (put instanceof Moved(int place, Kind stage, long id, var _)
                    && stage == Kind.VIEW
                    && point.frontiers().containsKey(id)) {
                Frontier frontier = point.frontiers().getOrDefault(id, Frontier.EMPTY);
                ViewDef draft = before.view(id).orElseThrow();
                ViewDef old = before.viewOfRelation(draft.relation()).orElseThrow();
                placed.add(new Moved(
                        place,
                        stage,
                        id,
                        draft.succeeding(old, point.seq(), frontier, unambiguous.contains(id))
                                .since()));
            } else {
                placed.add(put);
            }
        }
        return new CatalogDelta(version, removed, placed);
    }

    /** This delta, with each {@link Property.Naming} at the point in the log of moments that it has turned out to have. */
    public CatalogDelta naming(UnaryOperator<Property.Naming> point) {
        return new CatalogDelta(
                version,
                removed,
                puts.stream()
                        .map(put -> put instanceof Written(int place, Property.Naming naming) && naming.heads() == null
                                ? new Written(place, point.apply(naming))
                                : put)
                        .toList());
    }

    /** This delta, with each source that it drops, each view that it makes again and each birth at the positions that they have turned out to have. */
    public CatalogDelta reaching(Frontier heads) {
        return new CatalogDelta(
                version,
                removed,
                puts.stream()
                        .map(put -> put instanceof Written(int place, CatalogEntry entry)
                                ? new Written(place, reaching(entry, heads))
                                : put)
                        .toList());
    }

    private CatalogEntry reaching(CatalogEntry entry, Frontier heads) {
        return switch (entry) {
            case Property.FormerSource(String name, long in, long last)
            when in == version && heads.has(name) ->
                new Property.FormerSource(name, in, Math.max(last, heads.position(name)));
            case Property.MadeAgain made when made.heads() == null -> new Property.MadeAgain(made.object(), heads);
            case Property.BirthRecord births -> births.map(birth -> birth.at(heads));
            default -> entry;
        };
    }

    /** The entries that it holds in full. */
    public Stream<CatalogEntry> written() {
        return puts.stream().flatMap(put -> put instanceof Written written ? Stream.of(written.entry) : Stream.empty());
    }

    private static Map<Kind, List<CatalogEntry>> byKind(List<CatalogEntry> entries) {
        Map<Kind, List<CatalogEntry>> kinds = new EnumMap<>(Kind.class);
        entries.forEach(entry -> kinds.computeIfAbsent(entry.key().kind(), _ -> new ArrayList<>())
                .add(entry));
        return kinds;
    }
}
