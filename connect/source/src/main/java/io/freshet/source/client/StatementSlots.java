package io.freshet.source.client;

import io.freshet.core.row.RowBatch;
import io.freshet.plan.TableDef;
import io.freshet.source.Operation;
import io.freshet.source.wire.WriterProtocol;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Knows which statements the primary has in this session, so that each is sent and compiled once. */
final class StatementSlots {
    /** A long VALUES list or literal is seldom run twice, and would take much memory at both ends. */
    private static final int MAX_STATEMENT_BYTES = 32 << 10;

    private static final int MAX_BYTES = 1 << 20;
    private static final byte[] NO_PARAMETERS = {};

    private record Slot(int number, long statementBytes) {}

    /** It is never iterated. */
    private final IdentityHashMap<Object, Slot> slots = new IdentityHashMap<>();

    private long bytes;

    void clear() {
        slots.clear();
        bytes = 0;
    }

    /** A new step. Weighing a statement walks all of it, so that of a slot is not weighed again. */
    Recorded record(Operation operation, @Nullable Recorded previous) {
        Slot known = slots.get(Recorded.statementOf(operation));
        return known == null
                ? Recorded.of(operation, previous, null, null)
                : new Recorded(operation, known.statementBytes, null, null);
    }

    /** The steps for the next message of the session. */
    List<WriterProtocol.Step> encode(List<Recorded> steps) {
        List<WriterProtocol.Step> encoded = new ArrayList<>(steps.size());
        for (int i = 0; i < steps.size(); i++) {
            encoded.add(encode(steps.get(i), i == 0 ? null : steps.get(i - 1)));
        }
        return encoded;
    }

    /** The step for a message of any session, in which it follows {@code previous}. */
    static WriterProtocol.Step withoutSlot(Recorded step, @Nullable Recorded previous) {
        return step(WriterProtocol.NO_SLOT, step.repeats(previous) ? null : templateOf(step.operation()), step);
    }

    private WriterProtocol.Step encode(Recorded step, @Nullable Recorded previous) {
        if (step.repeats(previous)) {
            return step(WriterProtocol.NO_SLOT, null, step);
        }
        Slot known = slots.get(step.statement());
        return known != null ? step(known.number, null, step) : step(newSlot(step), templateOf(step.operation()), step);
    }

    private int newSlot(Recorded step) {
        if (step.statementBytes() > MAX_STATEMENT_BYTES || step.statement() instanceof Operation) {
            return WriterProtocol.NO_SLOT;
        }
        if (slots.size() == WriterProtocol.SLOTS || bytes > MAX_BYTES) {
            clear();
        }
        bytes += step.statementBytes();
        slots.put(step.statement(), new Slot(slots.size(), step.statementBytes()));
        return slots.size() - 1;
    }

    private static WriterProtocol.Template templateOf(Operation operation) {
        return switch (operation) {
            case Operation.Change change -> new WriterProtocol.WriteTemplate(change.write());
            case Operation.Read read -> new WriterProtocol.ScanTemplate(read.scan(), read.digested());
            case Operation.Load load -> new WriterProtocol.LoadTemplate(load.table(), load.restored());
            case Operation.Unchanged(TableDef table, long since) -> new WriterProtocol.UnchangedTemplate(table, since);
            case Operation.Drop drop -> new WriterProtocol.DropTemplate(drop.table());
            case Operation.Alter alter -> new WriterProtocol.AlterTemplate(alter.table(), alter.joint());
            case Operation.Fence fence ->
                new WriterProtocol.FenceTemplate(fence.table(), fence.unlessEmpty(), fence.joint());
        };
    }

    private static WriterProtocol.Step step(int slot, WriterProtocol.@Nullable Template template, Recorded step) {
        return switch (step.operation()) {
            case Operation.Change change -> step(slot, template, change.parameters(), change.nowMicros(), null, step);
            case Operation.Read read -> step(slot, template, read.parameters(), read.nowMicros(), null, step);
            case Operation.Load load -> step(slot, template, NO_PARAMETERS, 0, load.rows(), step);
            case Operation.Unchanged _, Operation.Drop _, Operation.Alter _, Operation.Fence _ ->
                step(slot, template, NO_PARAMETERS, 0, null, step);
        };
    }

    private static WriterProtocol.Step step(
            int slot,
            WriterProtocol.@Nullable Template template,
            byte[] parameters,
            long nowMicros,
            @Nullable RowBatch rows,
            Recorded recorded) {
        return new WriterProtocol.Step(slot, template, parameters, nowMicros, rows, recorded.digest(), recorded.undo());
    }
}
