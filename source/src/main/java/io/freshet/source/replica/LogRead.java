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

/** The whole rows that changed in a range, with their positions. */
record LogRead(LogWalk walk, Database database) implements ActiveRead {
    @Override
    public Step nextStep() {
        return ActiveRead.walk(walk, spans -> {
            ReadProtocol.Read rest = walk.isFinished() ? null : new ReadProtocol.ReadLog(walk.rest());
            List<TableDef> tables = database.tables().stream()
                    .map(Table::definition)
                    .filter(Objects::nonNull)
                    .toList();
            return Work.over(spans, () -> Optional.of(chunk(spans, tables, rest)));
        });
    }

    private static ReadProtocol.Chunk chunk(
            List<LogWalk.Span> spans, List<TableDef> tables, ReadProtocol.@Nullable Read rest) {
        List<ReadProtocol.Logged> transactions = new ArrayList<>();
        LongSet changed = new LongOpenHashSet();
        for (LogWalk.Span span : spans) {
            span.changes().forEach((tableId, _, _, _) -> changed.add(tableId));
            for (int i = span.from(); i < span.to(); i++) {
                byte[] changes = Arrays.copyOfRange(span.data(), span.start(i), span.start(i + 1));
                transactions.add(new ReadProtocol.Logged(span.positionOf().applyAsLong(i), changes));
            }
        }
        return new ReadProtocol.LogChunk(
                tables.stream().filter(table -> changed.contains(table.id())).toList(), transactions, rest);
    }
}
