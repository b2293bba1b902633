package io.freshet.plan;

import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.plan.CatalogEntry.Kind;
import io.freshet.plan.access.RoleDef;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A catalog as the checkpoints and backups of formats 2 to 4 hold it. It is only ever read, and converted at once. */
public record EarlierCatalog(
        long version,
        List<String> sources,
        List<PostgresSourceDef> followed,
        List<TableDef> tables,
        List<ViewDef> views,
        List<RoleDef> roles,
        List<IndexDef> indexes,
        Replacing replacements,
        @Nullable Map<Long, Long> followedRevisions) {
    private static final Set<Kind> KINDS = EnumSet.of(
            Kind.SOURCE,
            Kind.FOLLOWED,
            Kind.TABLE,
            Kind.VIEW,
            Kind.REQUEST,
            Kind.DRAFT,
            Kind.CLOSING,
            Kind.RETIRED,
            Kind.ENDING,
            Kind.INDEX,
            Kind.ROLE);
    private static final Codec<Definition> DEFINITIONS = Codec.of(Definition.class);

    public record Replacing(
            List<Replacements.Request> requests,
            List<ViewDef> drafts,
            List<Long> closing,
            List<ViewDef> retired,
            List<Replacements.Ending> endings) {}

    /** This catalog, with the definitions that a checkpoint of format 4 has before it. */
    public Catalog convert(List<byte[]> definitions) {
        List<CatalogEntry> entries = new ArrayList<>();
        Map<Long, Long> revisions = Objects.requireNonNullElse(followedRevisions, Map.of());
        sources.forEach(name -> entries.add(new CatalogEntry.Source(name)));
        followed.forEach(
                source -> entries.add(new CatalogEntry.Followed(source, revisions.getOrDefault(source.id(), 0L))));
        tables.forEach(table -> entries.add(new CatalogEntry.Table(table)));
        views.forEach(view -> entries.add(new CatalogEntry.View(Kind.VIEW, view)));
        roles.forEach(role -> entries.add(new CatalogEntry.Role(role)));
        indexes.forEach(index -> entries.add(new CatalogEntry.Index(index)));
        replacements.requests.forEach(request -> entries.add(new CatalogEntry.Request(request)));
        replacements.drafts.forEach(view -> entries.add(new CatalogEntry.View(Kind.DRAFT, view)));
        replacements.closing.forEach(draft -> entries.add(new CatalogEntry.Closing(draft)));
        replacements.retired.forEach(view -> entries.add(new CatalogEntry.View(Kind.RETIRED, view)));
        replacements.endings.forEach(ending -> entries.add(new CatalogEntry.Ending(ending)));
        for (byte[] bytes : definitions) {
            entries.add(
                    switch (DEFINITIONS.decode(bytes)) {
                        case Table(TableDef table) -> new CatalogEntry.Table(table);
                        case View(ViewDef view) -> new CatalogEntry.View(Kind.VIEW, view);
                        case Request(Replacements.Request request) -> new CatalogEntry.Request(request);
                        case Draft(ViewDef view) -> new CatalogEntry.View(Kind.DRAFT, view);
                        case Retired(ViewDef view) -> new CatalogEntry.View(Kind.RETIRED, view);
                    });
        }
        return Catalog.of(new Catalog.Snapshot(version, entries));
    }

    /**
     * As much of a delta as those formats had. One voter replays a change that another has in its checkpoint, and both must
     * come to the very same entries, since later deltas go by their places.
     */
    public static CatalogDelta restrict(CatalogDelta delta) {
        return new CatalogDelta(
                delta.version(),
                delta.removed(),
                delta.puts().stream()
                        .filter(put -> !(put instanceof CatalogDelta.Written written)
                                || KINDS.contains(written.entry().key().kind()))
                        .toList());
    }

    private sealed interface Definition {}

    @Tag(1)
    private record Table(TableDef table) implements Definition {}

    @Tag(2)
    private record View(ViewDef view) implements Definition {}

    @Tag(3)
    private record Request(Replacements.Request request) implements Definition {}

    @Tag(4)
    private record Draft(ViewDef view) implements Definition {}

    @Tag(5)
    private record Retired(ViewDef view) implements Definition {}

    /** What the logs of those formats have for premises, since objects had no versions. */
    sealed interface Guard extends Premise {}

    @Tag(42)
    record SameSource(PostgresSourceDef source) implements Guard {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.followed().contains(source);
        }

        @Override
        public String subject() {
            return "source " + source.name();
        }
    }

    @Tag(20)
    record SameRevision(long table, int revision) implements Guard {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.table(table)
                    .filter(now -> now.revision() != revision)
                    .isEmpty();
        }

        @Override
        public String subject() {
            return "a table";
        }
    }

    @Tag(40)
    record NoSuccessor(long id, String schema, String subject) implements Guard {
        @Override
        public boolean holdsIn(Catalog catalog) {
            return catalog.relationNamed(new QualifiedName(schema, subject))
                    .filter(holder -> holder != id)
                    .isEmpty();
        }
    }
}
