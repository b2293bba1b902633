package io.freshet.source.state;

import io.freshet.core.Check;
import io.freshet.core.row.RowReader;
import io.freshet.core.storage.RowMap;
import io.freshet.core.storage.Slice;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import org.jspecify.annotations.Nullable;

/** Builds a new {@link Database} from the pieces of a {@link DatabaseImage}. */
public final class DatabaseLoader {
    private final Database.Use use;
    private final Long2ObjectLinkedOpenHashMap<Overlay> contents = new Long2ObjectLinkedOpenHashMap<>();
    private final RowReader entries = new RowReader();
    private @Nullable Database loaded;

    public DatabaseLoader(Database.Use use) {
        this.use = use;
    }

    /** Takes the next piece. */
    public void accept(byte[] piece) {
        switch (ImagePiece.CODEC.decode(piece)) {
            case ImagePiece.Header header -> load(header);
            case ImagePiece.Rows rows -> load(rows);
        }
    }

    /** The database, once every piece has been given. Its indexes are yet to be built. */
    public Database finish() {
        Database database = database();
        contents.long2ObjectEntrySet()
                .forEach(entry -> database.table(entry.getLongKey()).publish(entry.getValue()));
        return database;
    }

    private Database database() {
        return Check.notNull(loaded, "the image's header");
    }

    private void load(ImagePiece.Header header) {
        Check.that(
                header.version() == ImagePiece.VERSION, "cannot read a source image of version %d", header.version());
        Database database = new Database(use, header.point());
        loaded = database;
        database.firstPiece = header.firstPiece();
        if (use == Database.Use.VOTER) {
            database.receipts().load(header.receipts(), header.fates());
        }
        for (ImagePiece.TableHeader described : header.tables()) {
            Table table = database.table(described.id());
            if (described.definition() != null) {
                table.define(described.definition());
            }
            if (described.retired()) {
                table.retire();
            }
            described.indexes().forEach(column -> database.addIndex(table.id(), column));
            contents.put(table.id(), new Overlay(true));
        }
        for (ImagePiece.StagedHeader staged : header.staged()) {
            database.staged.put(staged.tableId(), new Overlay(staged.hidesTable(), staged.addedRows()));
        }
    }

    private void load(ImagePiece.Rows rows) {
        RowMap target = (rows.staged() ? database().staged : contents).get(rows.tableId()).entries;
        entries.wrap(rows.entries());
        for (int at = 0; at < entries.columns(); at += 2) {
            target.put(Slice.of(entries, at), Slice.of(entries, at + 1));
        }
    }
}
