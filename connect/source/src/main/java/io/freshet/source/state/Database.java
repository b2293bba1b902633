package io.freshet.source.state;

import io.freshet.core.Check;
import io.freshet.core.storage.Slice;
import io.freshet.plan.Upstream;
import io.freshet.source.Lives;
import io.freshet.source.TransactionResult;
import io.freshet.source.log.Changes;
import io.freshet.source.log.CommittedEntry;
import io.freshet.source.log.Doubt;
import io.freshet.source.log.LastNumber;
import io.freshet.source.log.LogEntry;
import io.freshet.source.log.LogPoint;
import io.freshet.source.log.Receipt;
import io.freshet.storage.MapOwner;
import io.freshet.storage.SpillingMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The state that a source's log has built: its tables, the big transactions on their way, and the writers' receipts. */
public final class Database implements MapOwner {
    final Long2ObjectLinkedOpenHashMap<Table> tables = new Long2ObjectLinkedOpenHashMap<>();
    /** The pieces so far, by table, of the big transaction that has no {@link LogEntry.Begin}. */
    final Long2ObjectLinkedOpenHashMap<Overlay> staged = new Long2ObjectLinkedOpenHashMap<>();

    /** The same for each of those that have one, by its sequence number. */
    final Map<Long, Long2ObjectLinkedOpenHashMap<Overlay>> begun = new LinkedHashMap<>();

    private final Receipts receipts = new Receipts();
    private final Landings landings = new Landings();
    private final Use use;
    private LogPoint point;
    /** The sequence number of the first staged piece, or 0 if there is none. */
    long firstPiece;

    Doubt doubt = Doubt.NONE;
    Lives lives = Lives.FIRST;
    boolean hasUncheckedCommits;
    Archive archive = new Archive(new SpillingMap());

    /** What the state is for. */
    public enum Use {
        /** It may have to run statements. */
        VOTER,
        /** It only gives snapshots, so it needs no indexes or receipts. */
        REPLICA
    }

    /** A database with no tables, whose log stands at this point. */
    public Database(Use use, LogPoint point) {
        this.use = use;
        this.point = point;
    }

    /** The point after the last entry applied. */
    public LogPoint point() {
        return point;
    }

    /** The table with this id, which is empty if it has never been written. */
    public Table table(long id) {
        Table table = find(id);
        return table != null ? table : tables.computeIfAbsent(id, Table::new);
    }

    /** The table with this id, if there is or was one. */
    public @Nullable Table find(long id) {
        Table table = tables.get(id);
        return table != null ? table : archive.find(id);
    }

    /** All but those that have been archived. */
    public Collection<Table> tables() {
        return tables.values();
    }

    @Override
    public void forEachMap(Consumer<SpillingMap> visitor) {
        tables.values().forEach(table -> table.forEachMap(visitor));
        staged.values().forEach(overlay -> visitor.accept(overlay.entries));
        begun.values().forEach(pieces -> pieces.values().forEach(overlay -> overlay.forEachMap(visitor)));
        visitor.accept(archive.entries);
    }

    /** Lists the maps that hold the tables' settled rows. Applying a change needs no search of those. */
    public void forEachBase(Consumer<SpillingMap> visitor) {
        tables.values().forEach(table -> visitor.accept(table.base()));
    }

    public Receipts receipts() {
        return receipts;
    }

    /** The sequence number of the first piece of the big transaction on its way, or 0 if there is none. */
    public long firstPiece() {
        return firstPiece;
    }

    public Doubt doubt() {
        return doubt;
    }

    public Lives lives() {
        return lives;
    }

    /** Whether it has taken requests during the present doubt, so that positions which moments name may mean other commits. */
    public boolean hasUncheckedCommits() {
        return hasUncheckedCommits;
    }

    /** About how many bytes the rows take. */
    public long byteSize() {
        return tables.values().stream().mapToLong(Table::byteSize).sum();
    }

    /** What the big transaction on its way has done to a table so far, or null if it has not touched it. */
    public @Nullable Overlay staged(long tableId) {
        return staged.get(tableId);
    }

    /** Whether a big transaction is on its way. */
    public boolean hasStaged() {
        return firstPiece != 0 || !staged.isEmpty() || !begun.isEmpty();
    }

    /** Whether the big transaction that has this first entry has begun and not ended. */
    public boolean isOpen(long start) {
        return start == firstPiece || begun.containsKey(start);
    }

    /** Notes that the big transaction on its way keeps a row as it is. Other copies of the log need not know. */
    public void stageUnchanged(long tableId, Slice key, Slice row) {
        staged.computeIfAbsent(tableId, _ -> new Overlay(false)).write(key, true, row);
    }

    /** Whether a captured table is being filled. */
    public boolean isBeingCopied() {
        return tables.values().stream()
                .map(Table::definition)
                .anyMatch(table -> table != null && table.copiedAt() == Upstream.COPYING);
    }

    public Landings landings() {
        return landings;
    }

    /** Whether the log has defined this table. */
    public boolean defines(long tableId) {
        Table table = tables.get(tableId);
        return table != null && table.definition() != null;
    }

    /** Applies the next entry. The rows of a {@link LogEntry.Load} are for a {@link BulkLoad} to add first. */
    public void apply(CommittedEntry next) {
        if (next.entry() instanceof LogEntry.Commits commits) {
            writeAll(commits.changes());
        } else if (next.entry() instanceof LogEntry.SparseCommits commits) {
            writeAll(commits.changes());
        } else if (next.entry() instanceof LogEntry.Fill fill) {
            writeAll(fill.changes());
        }
        follow(next, false);
    }

    /** Applies the next entry on the primary, which has already made the changes of {@link LogEntry.Commits}. */
    public void applyOwn(CommittedEntry next) {
        follow(next, true);
    }

    private void follow(CommittedEntry next, boolean isOwn) {
        Check.that(next.follows(point), "%s does not follow %s", next.point(), point);
        switch (next.entry()) {
            case LogEntry.Commits commits -> {
                issue(commits.receipts());
                if (commits.joint() != null) {
                    landings.add(commits.joint(), next.point().head());
                }
            }
            case LogEntry.Begin _ -> begun.put(next.point().sequence(), new Long2ObjectLinkedOpenHashMap<>());
            case LogEntry.Abort(long start) -> begun.remove(start);
            case LogEntry.Piece piece -> stage(piece, next.point().sequence(), isOwn);
            case LogEntry.Seal seal -> {
                publishStaged(seal.firstPiece());
                issue(seal.receipts());
            }
            case LogEntry.EmptyCommit commit ->
                addReceipt(new Receipts.Issued(commit.receipt(), TransactionResult.NO_POSITION));
            case LogEntry.Tie tie -> receipts.fates().tie(tie.transaction());
            case LogEntry.Bar bar -> receipts.fates().bar(bar.transaction());
            case LogEntry.Answered answered -> receipts.retain(answered);
            case LogEntry.Archive(long tableId) -> {
                archive.add(table(tableId));
                tables.remove(tableId);
            }
            case LogEntry.Doubting doubting -> {
                doubt = doubting.doubt();
                lives = Objects.requireNonNullElse(doubting.lives(), lives);
                hasUncheckedCommits = doubt == Doubt.WITNESSED || (hasUncheckedCommits && doubt != Doubt.NONE);
            }
            case LogEntry.SparseCommits _,
                    LogEntry.Fill _,
                    LogEntry.Load _,
                    LogEntry.Delivered _,
                    LogEntry.Logged _ -> {}
            case LogEntry.Forget forget -> {
                tables.remove(forget.tableId());
                staged.remove(forget.tableId());
            }
            case LogEntry.SparseSeal seal -> publishStaged(seal.firstPiece());
            case LogEntry.Discard _ -> {
                discardStaged();
                begun.clear();
            }
            case LogEntry.Define define -> table(define.table().id()).define(define.table());
            case LogEntry.Retire retire -> table(retire.tableId()).retire();
            case LogEntry.Purge purge -> table(purge.tableId()).purge();
            case LogEntry.Index index -> addIndex(index.tableId(), index.column());
        }
        point = next.point();
    }

    /** Makes one change to a table. */
    public void write(long tableId, Slice key, @Nullable Slice oldRow, @Nullable Slice newRow) {
        table(tableId).write(key, oldRow, newRow);
    }

    /** Does a page of the work that big transactions and new indexes leave. Returns false if there was none. */
    boolean tidy() {
        for (Table table : tables.values()) {
            if (table.tidy()) {
                return true;
            }
        }
        return false;
    }

    /** Whether no statement waits for that work. */
    boolean mayTidySlowly() {
        return tables.values().stream().allMatch(Table::mayTidySlowly);
    }

    void addIndex(long tableId, LogEntry.IndexedColumn column) {
        if (use == Use.VOTER) {
            table(tableId).addIndex(column);
        }
    }

    /** Each change misses the cache, and many misses at once take little longer than one. */
    private void writeAll(byte[] changes) {
        Changes ahead = Changes.of(changes);
        Changes change = Changes.of(changes);
        List<Table> touched = new ArrayList<>();
        for (int count = Table.MOST_EXPECTED; count == Table.MOST_EXPECTED; ) {
            for (count = 0; count < Table.MOST_EXPECTED && ahead.next(); count++) {
                Table table = table(ahead.tableId());
                if (table.expect(ahead.key())) {
                    touched.add(table);
                }
            }
            touched.forEach(Table::prefetchExpected);
            touched.clear();
            for (int i = 0; i < count && change.next(); i++) {
                write(change.tableId(), change.key(), change.oldRow(), change.newRow());
            }
        }
    }

    private void addReceipt(Receipts.Issued issued) {
        List<LastNumber> restarts = issued.receipt().restarts();
        if (restarts != null) {
            restarts.forEach(last -> table(last.table()).reserveNumbers(last.number()));
        }
        if (use == Use.VOTER) {
            receipts.add(issued);
        }
    }

    private void issue(List<Receipt> issued) {
        long position = point.head();
        for (Receipt receipt : issued) {
            position = receipt.lastPositionAfter(position);
            addReceipt(new Receipts.Issued(receipt, position));
        }
    }

    private void stage(LogEntry.Piece piece, long sequence, boolean isOwn) {
        Long start = piece.start();
        if (start == null && firstPiece == 0) {
            firstPiece = sequence;
        }
        Long2ObjectLinkedOpenHashMap<Overlay> overlays =
                start == null ? staged : Check.notNull(begun.get(start), "a piece's transaction");
        for (long tableId : piece.emptiedTables()) {
            overlays.put(tableId, newOverlay(tableId, piece, true, isOwn));
        }
        Changes ahead = Changes.of(piece.changes());
        Changes change = Changes.of(piece.changes());
        long[] places = new long[Table.MOST_EXPECTED];
        for (int expected = 0; change.next(); expected--) {
            Overlay overlay = overlays.get(change.tableId());
            if (overlay == null) {
                overlay = newOverlay(change.tableId(), piece, false, isOwn);
                overlays.put(change.tableId(), overlay);
            }
            // A captured transaction's keys come in no order, so each would miss the cache by itself.
            if (expected == 0) {
                while (expected < places.length && ahead.next()) {
                    places[expected++] = ahead.key().place();
                }
                overlay.prefetch(places, expected);
            }
            // A built-in source logs net changes, whereas a captured transaction may change a row again.
            if (start == null) {
                overlay.write(change.key(), change.oldRow() != null, change.newRow());
            } else {
                overlay.stage(change.key(), change.oldRow(), change.newRow());
            }
        }
        tables.values().forEach(Table::catchUpOnMerging);
    }

    /** Only the primary that logs a transaction runs statements straight after its seal, so no other node indexes it. */
    private Overlay newOverlay(long tableId, LogEntry.Piece first, boolean hidesTable, boolean isOwn) {
        Overlay overlay = Overlay.expecting(tableId, Changes.of(first.changes()), hidesTable);
        Table table = tables.get(tableId);
        if (isOwn && first.start() != null && table != null) {
            table.indexes().forEach(index -> overlay.indexes.add(ColumnIndex.ofNoRows(index.column())));
        }
        if (first.start() != null && !hidesTable && table != null && table.hasSpilled() && !table.hasIndex()) {
            overlay.replaced = new ReplacedLengths();
        }
        return overlay;
    }

    private void publishStaged(long first) {
        Check.that(isOpen(first), "sealing pieces from %d, where none begin", first);
        Long2ObjectLinkedOpenHashMap<Overlay> overlays = first == firstPiece ? staged : begun.remove(first);
        Check.notNull(overlays, "a seal's pieces")
                .long2ObjectEntrySet()
                .forEach(entry -> table(entry.getLongKey()).publish(entry.getValue()));
        discardStaged();
    }

    private void discardStaged() {
        staged.clear();
        firstPiece = 0;
    }
}
