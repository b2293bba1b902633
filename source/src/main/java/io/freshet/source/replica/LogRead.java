package io.freshet.source.replica;

import io.freshet.plan.TableDef;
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
import org.jspecify.annotations.Nullable;

/**
 * The whole rows that changed in a range, with their positions. Those of a tentative table count only if the catalog comes to
 * have it, so the read waits there until the log says.
 */
final class LogRead implements ActiveRead {
    private final LogWalk walk;
    private final Database database;
    private @Nullable Held held;

    /** A step of the walk, and the tentative tables that it changes. */
    private record Held(List<LogWalk.Span> spans, LongSet tables) {}

    LogRead(LogWalk walk, Database database) {
        this.walk = walk;
        this.database = database;
    }

    @Override
    public Step nextStep() {
        return held != null ? plan(held) : ActiveRead.walk(walk, spans -> plan(new Held(spans, undecidedIn(spans))));
    }

    private Step plan(Held step) {
        if (step.tables.longStream().anyMatch(id -> isUndecided(database.table(id)))) {
            held = step;
            return new AwaitLog();
        }
        held = null;
        ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadLog(walk.rest());
        List<TableDef> tables = database.tables().stream()
                .map(Table::definition)
                .filter(Objects::nonNull)
                .filter(table -> !table.isTentative())
                .toList();
        return Work.over(step.spans, () -> Optional.of(chunk(step.spans, tables, rest)));
    }

    private LongSet undecidedIn(List<LogWalk.Span> spans) {
        LongSet undecided = new LongOpenHashSet();
        database.tables().stream().filter(LogRead::isUndecided).forEach(table -> undecided.add(table.id()));
        if (!undecided.isEmpty()) {
            undecided.retainAll(changedBy(spans));
        }
        return undecided;
    }

    private static boolean isUndecided(Table table) {
        TableDef definition = table.definition();
        return definition != null && definition.isTentative() && !table.isRetired();
    }

    private static LongSet changedBy(List<LogWalk.Span> spans) {
        LongSet changed = new LongOpenHashSet();
        spans.forEach(span -> span.changes().forEach((tableId, _, _, _) -> changed.add(tableId)));
        return changed;
    }

    private static ReadProtocol.Chunk chunk(
            List<LogWalk.Span> spans, List<TableDef> tables, ReadProtocol.@Nullable Read rest) {
        List<ReadProtocol.Logged> transactions = new ArrayList<>();
        LongSet changed = changedBy(spans);
        for (LogWalk.Span span : spans) {
            for (int i = span.from(); i < span.to(); i++) {
                byte[] changes = Arrays.copyOfRange(span.data(), span.start(i), span.start(i + 1));
                transactions.add(new ReadProtocol.Logged(span.positionOf().applyAsLong(i), changes));
            }
        }
        return new ReadProtocol.LogChunk(
                tables.stream().filter(table -> changed.contains(table.id())).toList(), transactions, rest);
    }
}
