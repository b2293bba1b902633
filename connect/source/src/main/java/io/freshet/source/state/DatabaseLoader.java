package io.freshet.source.state;

import io.freshet.consensus.Restore;
import io.freshet.core.Check;
import io.freshet.core.storage.DiskMap;
import io.freshet.core.storage.RowMapView;
import io.freshet.source.Lives;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.Doubt;
import io.freshet.source.log.EntryWindow;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Overflow;
import io.freshet.storage.MapOwner;
import io.freshet.storage.MapPiece;
import io.freshet.storage.SpillingMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** Builds a new {@link Database} from the pieces of a {@link DatabaseImage}. */
public final class DatabaseLoader implements MapOwner {
    private final Database.Use use;
    private final Map<ImagePiece.MapName, SpillingMap> maps = new LinkedHashMap<>();
    private final List<CommittedEntry> recent = new ArrayList<>();
    private @Nullable LogPoint recentBase;
    private Overflow.Bounds overflow = Overflow.Bounds.NONE;
    private List<DiskMap> onDisk = List.of();
    private ImagePiece.@Nullable Header header;

    public DatabaseLoader(Database.Use use) {
        this.use = use;
    }

    /** Takes the maps on disk of a checkpoint, before any piece. */
    public void open(List<DiskMap> opened) {
        onDisk = opened;
    }

    /** Takes the next piece. */
    public void accept(byte[] piece) {
        switch (ImagePiece.CODEC.decode(piece)) {
            case ImagePiece.Header first -> {
                Check.that(
                        first.version() >= ImagePiece.OLDEST_VERSION && first.version() <= ImagePiece.VERSION,
                        "cannot read a source image of version %d",
                        first.version());
                header = first;
            }
            case ImagePiece.Recent(EntryWindow.Tail part) -> {
                recentBase = part.base();
                recent.addAll(part.entries());
            }
            case ImagePiece.Undelivered(Overflow.Bounds bounds) -> overflow = bounds;
            case ImagePiece.OfMap(ImagePiece.MapName name, MapPiece part) ->
                map(name).load(part, onDisk);
            case ImagePiece.Rows(long tableId, boolean staged, byte[] entries) ->
                map(staged ? new ImagePiece.Staged(tableId) : new ImagePiece.Layer(tableId, 0))
                        .load(new MapPiece.Entries(entries), onDisk);
        }
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        maps.values().forEach(visitor);
    }

    /** This loader as the end of a checkpoint, which hands on the database when it has finished. */
    public Restore then(Consumer<Database> install) {
        DatabaseLoader loader = this;
        return new Restore() {
            @Override
            public void open(List<DiskMap> opened) {
                loader.open(opened);
            }

            @Override
            public void accept(byte[] piece) {
                loader.accept(piece);
            }

            @Override
            public void forEachMap(Consumer<SpillingMap> visitor) {
                loader.forEachMap(visitor);
            }

            @Override
            public void finish() {
                install.accept(loader.finish());
            }
        };
    }

    /** Gives a voter's window the entries that led up to the database, if the image has any. */
    public void restore(EntryWindow window) {
        window.reset(Objects.requireNonNullElse(
                recentBase, Check.notNull(header, "the image's header").point()));
        window.overflow().restore(overflow, map(new ImagePiece.Overflowed()));
        recent.forEach(window::add);
    }

    /** The database, once every piece has been given. Some of its indexes may be yet to be built. */
    public Database finish() {
        ImagePiece.Header saved = Check.notNull(header, "the image's header");
        Database database = new Database(use, saved.point());
        database.firstPiece = saved.firstPiece();
        database.doubt = Objects.requireNonNullElse(saved.doubt(), Doubt.NONE);
        database.lives = Objects.requireNonNullElse(saved.lives(), Lives.FIRST);
        database.hasUncheckedCommits = Boolean.TRUE.equals(saved.hasUncheckedCommits());
        if (use == Database.Use.VOTER) {
            database.receipts().load(saved.receipts(), saved.fates());
            if (saved.landings() != null) {
                saved.landings().forEach(each -> database.landings().add(each.joint(), each.position()));
            }
        }
        saved.tables().forEach(table -> restore(database.table(table.id()), table));
        database.archive = new Archive(map(new ImagePiece.Archived()));
        database.staged.putAll(overlays(saved.staged(), ImagePiece.Staged::new));
        if (saved.begun() != null) {
            for (ImagePiece.BegunHeader big : saved.begun()) {
                database.begun.put(
                        big.start(), overlays(big.staged(), table -> new ImagePiece.Begun(big.start(), table)));
            }
        }
        return database;
    }

    private Long2ObjectLinkedOpenHashMap<Overlay> overlays(
            List<ImagePiece.StagedHeader> headers, LongFunction<ImagePiece.MapName> name) {
        Long2ObjectLinkedOpenHashMap<Overlay> overlays = new Long2ObjectLinkedOpenHashMap<>();
        for (ImagePiece.StagedHeader staged : headers) {
            overlays.put(
                    staged.tableId(),
                    new Overlay(map(name.apply(staged.tableId())), staged.hidesTable(), staged.addedRows()));
        }
        return overlays;
    }

    private void restore(Table table, ImagePiece.TableHeader saved) {
        SpillingMap base = map(new ImagePiece.Layer(table.id(), 0));
        List<SpillingMap> unmerged = maps.entrySet().stream()
                .filter(each ->
                        each.getKey() instanceof ImagePiece.Layer(long id, int depth) && id == table.id() && depth > 0)
                .map(Map.Entry::getValue)
                .toList();
        table.restore(base, unmerged, Objects.requireNonNullElse(saved.rowCount(), base.size()));
        for (LogEntry.IndexedColumn column :
                use == Database.Use.VOTER ? saved.indexes() : List.<LogEntry.IndexedColumn>of()) {
            SpillingMap nodes = maps.get(new ImagePiece.Index(table.id(), column.column()));
            table.indexes()
                    .add(nodes == null ? new ColumnIndex(column) : new ColumnIndex(column, nodes, RowMapView.END));
        }
        if (saved.definition() != null) {
            table.define(saved.definition());
        }
        if (saved.retired()) {
            table.retire();
        }
        if (Boolean.TRUE.equals(saved.purged())) {
            table.purge();
        }
    }

    private SpillingMap map(ImagePiece.MapName name) {
        return maps.computeIfAbsent(name, _ -> new SpillingMap());
    }
}
