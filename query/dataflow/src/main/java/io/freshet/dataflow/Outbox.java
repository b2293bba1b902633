package io.freshet.dataflow;

import io.freshet.dataflow.StageMessage.Parcel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** What one stage has yet to send to each range. What doesn't fit in a message waits for the next pass. */
final class Outbox {
    private static final int MESSAGE_BYTES = 2 << 20;
    /** What all of a stage's messages hold together. With many ranges, it also bounds what one of them receives. */
    private static final int STAGE_BYTES = 16 << 20;

    private final List<ArrayDeque<Parcel>> queues;
    private long bytes;

    Outbox(int ranges) {
        this.queues = Stream.generate(ArrayDeque<Parcel>::new).limit(ranges).toList();
    }

    void add(int range, Parcel parcel) {
        queues.get(range).add(parcel);
        bytes += parcel.rows().byteSize();
    }

    /** Takes one message's parcels for each range. */
    List<List<Parcel>> take() {
        List<List<Parcel>> messages = new ArrayList<>(queues.size());
        for (ArrayDeque<Parcel> queue : queues) {
            List<Parcel> parcels = new ArrayList<>();
            long floor = bytes - Math.min(MESSAGE_BYTES, STAGE_BYTES / queues.size());
            while (bytes > floor && !queue.isEmpty()) {
                parcels.add(queue.remove());
                bytes -= parcels.getLast().rows().byteSize();
            }
            messages.add(parcels);
        }
        return messages;
    }

    long bytes() {
        return bytes;
    }
}
