package io.freshet.source.replica;

import io.freshet.plan.TableDef;
import io.freshet.source.log.Changes;
import io.freshet.source.log.LogWalk;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import io.freshet.source.wire.ReadProtocol;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The whole rows that changed in a range, with their positions. Those of a tentative table count only if the catalog comes to
 * have it, so the read waits there until the log says. A joint transaction that is logged at two positions is shown whole at the second.
 */
final class LogRead implements ActiveRead {
    private final EntryReader entries;
    private final Database database;
    private LogWalk walk;
    private @Nullable Held held;
    private @Nullable Detour detour;

    /**
     * A step of the read.
     *
     * @param tables the ids of those that it changes
     * @param movedTo the position at which a detour's rows are shown
     */
    private record Held(
            List<LogWalk.Span> spans,
            LongSet tables,
            @Nullable Long movedTo,
            ReadProtocol.LogRange rest) {}

    /** The way back to the rows that a landing completes. The landing's own follow them. */
    private record Detour(LogWalk walk, LogWalk.Span landing) {}

    LogRead(ReadProtocol.LogRange range, EntryReader entries, Database database) {
        this.entries = entries;
        this.database = database;
        this.walk = entries.walk(range);
    }

    @Override
    public Step nextStep() {
        if (held != null) {
            return plan(held);
        }
        Detour back = detour;
        if (back != null) {
            return ActiveRead.walk(back.walk, spans -> planDetour(back, spans));
        }
        ReadProtocol.LogRange before = walk.rest();
        return ActiveRead.walk(walk, spans -> planUpToLanding(spans, before));
    }

    private Step planUpToLanding(List<LogWalk.Span> spans, ReadProtocol.LogRange before) {
        for (int i = 0; i < spans.size(); i++) {
            LogWalk.Span span = spans.get(i);
            Long earlier = span.completes();
            if (earlier != null) {
                long afterPiece = before.after() == positionOf(span) - 1 ? before.afterPiece() : 0;
                var range = new ReadProtocol.LogRange(earlier - 1, afterPiece, earlier);
                detour = new Detour(entries.walk(range), span);
                return i == 0 ? nextStep() : plan(spans.subList(0, i), null, after(positionOf(span) - 1, 0));
            }
        }
        return plan(spans, null, walk.rest());
    }

    private Step planDetour(Detour back, List<LogWalk.Span> spans) {
        long position = positionOf(back.landing);
        if (!back.walk.isFinished()) {
            return plan(spans, position, after(position - 1, back.walk.rest().afterPiece()));
        }
        detour = null;
        walk = entries.walk(after(position, 0));
        return plan(Stream.concat(spans.stream(), Stream.of(back.landing)).toList(), position, walk.rest());
    }

    private ReadProtocol.LogRange after(long position, long piece) {
        return new ReadProtocol.LogRange(position, piece, walk.rest().upto());
    }

    private static long positionOf(LogWalk.Span landing) {
        return landing.positionOf().applyAsLong(0);
    }

    private Step plan(List<LogWalk.Span> spans, @Nullable Long movedTo, ReadProtocol.LogRange rest) {
        return plan(new Held(spans, changedBy(spans), movedTo, rest));
    }

    private Step plan(Held step) {
        List<TableDef> shown = new ArrayList<>();
        for (long id : step.tables) {
            Table table = database.find(id);
            TableDef definition = table == null ? null : table.definition();
            if (table == null || definition == null) {
                continue;
            }
            if (!definition.isTentative()) {
                shown.add(definition);
            } else if (!table.isRetired()) {
                held = step;
                return new AwaitLog();
            }
        }
        held = null;
        return Work.over(step.spans, () -> Optional.of(chunk(step, shown)));
    }

    private static LongSet changedBy(List<LogWalk.Span> spans) {
        LongSet changed = new LongOpenHashSet();
        spans.forEach(span -> span.changes().forEach((tableId, _, _, _) -> changed.add(tableId)));
        return changed;
    }

    private static ReadProtocol.Chunk chunk(Held step, List<TableDef> tables) {
        List<TableDef> filled = tables.stream()
                .filter(table -> table.notes().filledAt() != null)
                .toList();
        List<ReadProtocol.Logged> transactions = new ArrayList<>();
        for (LogWalk.Span span : step.spans) {
            for (int i = span.from(); i < span.to(); i++) {
                byte[] changes = Arrays.copyOfRange(span.data(), span.start(i), span.start(i + 1));
                long position = span.positionOf().applyAsLong(i);
                boolean isAhead = isAhead(changes, position, filled);
                if (step.movedTo == null ? !isAhead : isAhead || span.completes() != null) {
                    transactions.add(
                            new ReadProtocol.Logged(Objects.requireNonNullElse(step.movedTo, position), changes));
                }
            }
        }
        boolean isLast = step.rest.after() >= step.rest.upto();
        return new ReadProtocol.LogChunk(tables, transactions, isLast ? null : new ReadProtocol.ReadLog(step.rest));
    }

    /** Whether these changes were logged ahead of their transaction's staged rows. */
    private static boolean isAhead(byte[] changes, long position, List<TableDef> filled) {
        for (TableDef table : filled) {
            if (Objects.equals(table.notes().filledAt(), position)) {
                LongSet changed = new LongOpenHashSet();
                Changes.of(changes).forEach((tableId, _, _, _) -> changed.add(tableId));
                if (changed.contains(table.id())) {
                    return true;
                }
            }
        }
        return false;
    }
}
