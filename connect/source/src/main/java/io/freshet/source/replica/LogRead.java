package io.freshet.source.replica;

import io.freshet.plan.TableDef;
import io.freshet.source.log.LogWalk;
import io.freshet.source.state.Database;
import io.freshet.source.state.Table;
import io.freshet.source.wire.ReadProtocol;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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

    /** A step of the walk, and the ids of the tables that it changes. */
    private record Held(List<LogWalk.Span> spans, LongSet tables) {}

    LogRead(LogWalk walk, Database database) {
        this.walk = walk;
        this.database = database;
    }

    @Override
    public Step nextStep() {
        return held != null ? plan(held) : ActiveRead.walk(walk, spans -> plan(new Held(spans, changedBy(spans))));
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
        ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadLog(walk.rest());
        return Work.over(step.spans, () -> Optional.of(chunk(step.spans, shown, rest)));
    }

    private static LongSet changedBy(List<LogWalk.Span> spans) {
        LongSet changed = new LongOpenHashSet();
        spans.forEach(span -> span.changes().forEach((tableId, _, _, _) -> changed.add(tableId)));
        return changed;
    }

    private static ReadProtocol.Chunk chunk(
            List<LogWalk.Span> spans, List<TableDef> tables, ReadProtocol.@Nullable Read rest) {
        List<ReadProtocol.Logged> transactions = new ArrayList<>();
        for (LogWalk.Span span : spans) {
            for (int i = span.from(); i < span.to(); i++) {
                byte[] changes = Arrays.copyOfRange(span.data(), span.start(i), span.start(i + 1));
                transactions.add(new ReadProtocol.Logged(span.positionOf().applyAsLong(i), changes));
            }
        }
        return new ReadProtocol.LogChunk(tables, transactions, rest);
    }
}
