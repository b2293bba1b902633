package io.freshet.migrate;

import io.freshet.catalog.Catalog;
import io.freshet.catalog.CatalogEntry;
import io.freshet.catalog.CatalogEntry.Kind;
import io.freshet.catalog.IndexDef;
import io.freshet.catalog.Replacements;
import io.freshet.catalog.SourceDef;
import io.freshet.catalog.ViewDef;
import io.freshet.catalog.access.RoleDef;
import io.freshet.core.codec.Codec;
import io.freshet.core.codec.Tag;
import io.freshet.plan.TableDef;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A catalog as the checkpoints and backups of formats 2 to 4 hold it. It is never written. */
public record EarlierCatalog(
        long version,
        List<String> sources,
        List<SourceDef> followed,
        List<TableDef> tables,
        List<ViewDef> views,
        List<RoleDef> roles,
        List<IndexDef> indexes,
        Replacing replacements,
        @Nullable Map<Long, Long> followedRevisions) {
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
     * A catalog that those formats can have had, for replaying their next change.
     *
     * @throws IllegalStateException if it has anything later
     */
    public static EarlierCatalog of(Catalog catalog) {
        Replacing replacing = new Replacing(
                new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        Map<Long, Long> revisions = new TreeMap<>();
        for (CatalogEntry entry : catalog.entries()) {
            switch (entry) {
                case CatalogEntry.Followed(SourceDef source, long revision) -> revisions.put(source.id(), revision);
                case CatalogEntry.Request(Replacements.Request request) -> replacing.requests.add(request);
                case CatalogEntry.View draft when draft.stage() == Kind.DRAFT -> replacing.drafts.add(draft.view());
                case CatalogEntry.View old when old.stage() == Kind.RETIRED -> replacing.retired.add(old.view());
                case CatalogEntry.Closing(long draft) -> replacing.closing.add(draft);
                case CatalogEntry.Ending(Replacements.Ending ending) -> replacing.endings.add(ending);
                case CatalogEntry.Source _,
                        CatalogEntry.Table _,
                        CatalogEntry.View _,
                        CatalogEntry.Index _,
                        CatalogEntry.Role _ -> {}
                default -> throw new IllegalStateException("no catalog before format 5 had " + entry.key());
            }
        }
        return new EarlierCatalog(
                catalog.version(),
                List.copyOf(catalog.sources()),
                List.copyOf(catalog.followed()),
                List.copyOf(catalog.tables()),
                List.copyOf(catalog.views()),
                List.copyOf(catalog.roles().all()),
                catalog.indexes(),
                replacing,
                revisions);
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
}
