package io.freshet.source.client;

import io.freshet.core.row.RowBatch;
import io.freshet.plan.Write;
import io.freshet.source.Operation;
import io.freshet.source.wire.WriterProtocol;
import java.util.IdentityHashMap;
import org.jspecify.annotations.Nullable;

/** Knows which statements the primary has in this session, so that each is sent and compiled once. */
final class StatementSlots {
    /** A long VALUES list is seldom run twice, and would take much memory at both ends. */
    private static final int MAX_VALUES = 1024;

    private static final byte[] NO_PARAMETERS = {};

    /** By identity, since hashing a statement costs about as much as running it. It is never iterated. */
    private final IdentityHashMap<Object, Integer> slots = new IdentityHashMap<>();

    private record Slot(int number, WriterProtocol.@Nullable Template unsent) {}

    void clear() {
        slots.clear();
    }

    /** The step for the next message of the session. */
    WriterProtocol.Step encode(Recorded step) {
        return switch (step.operation()) {
            case Operation.Change change ->
                step(slotOf(change.write()), change.parameters(), change.nowMicros(), null, step);
            case Operation.Read read -> {
                WriterProtocol.Template template = new WriterProtocol.ScanTemplate(read.scan(), read.digested());
                Slot slot =
                        read.digested() ? new Slot(WriterProtocol.NO_SLOT, template) : slotOf(read.scan(), template);
                yield step(slot, read.parameters(), read.nowMicros(), null, step);
            }
            case Operation.Load load -> {
                Slot slot = slotOf(load.table(), new WriterProtocol.LoadTemplate(load.table()));
                yield step(slot, NO_PARAMETERS, 0, load.rows(), step);
            }
            case Operation.Drop drop -> once(new WriterProtocol.DropTemplate(drop.table()), step);
            case Operation.Alter alter -> once(new WriterProtocol.AlterTemplate(alter.table()), step);
            case Operation.Fence fence ->
                once(new WriterProtocol.FenceTemplate(fence.table(), fence.unlessEmpty()), step);
        };
    }

    private static WriterProtocol.Step once(WriterProtocol.Template template, Recorded recorded) {
        return step(new Slot(WriterProtocol.NO_SLOT, template), NO_PARAMETERS, 0, null, recorded);
    }

    private Slot slotOf(Write write) {
        WriterProtocol.Template template = new WriterProtocol.WriteTemplate(write);
        return Recorded.valueCount(write) > MAX_VALUES
                ? new Slot(WriterProtocol.NO_SLOT, template)
                : slotOf(write, template);
    }

    private Slot slotOf(Object statement, WriterProtocol.Template template) {
        Integer known = slots.get(statement);
        if (known != null) {
            return new Slot(known, null);
        }
        if (slots.size() == WriterProtocol.SLOTS) {
            slots.clear();
        }
        int number = slots.size();
        slots.put(statement, number);
        return new Slot(number, template);
    }

    private static WriterProtocol.Step step(
            Slot slot, byte[] parameters, long nowMicros, @Nullable RowBatch rows, Recorded recorded) {
        return new WriterProtocol.Step(
                slot.number(), slot.unsent(), parameters, nowMicros, rows, recorded.digest(), recorded.undo());
    }
}
