package io.freshet.gateway.session;

import io.freshet.gateway.async.Done;
import io.freshet.gateway.async.Job;
import io.freshet.gateway.async.Signal;
import io.freshet.gateway.limit.Claim;
import io.freshet.gateway.net.Channels;
import io.freshet.gateway.wire.Frontend;
import io.freshet.gateway.wire.FrontendDecoder;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The messages that a client has sent ahead. The socket isn't read while there are too many, or memory is short. */
final class Inbox {
    private static final long CAPACITY_BYTES = 2 << 20;
    private static final int MESSAGE_OVERHEAD = 64;
    private static final long FRAME_BYTES = 13;

    /** Less than any receive window, and more than a few statements. */
    static final long BACKLOG_BYTES = 4 << 10;

    final Channel channel;
    private final FrontendDecoder decoder;
    private final Deque<Frontend.Request> waiting = new ArrayDeque<>(4);
    private final Signal arrived = new Signal();
    private final Claim memory = new Claim();
    private final LastSeen lastSeen;
    private long bytes;

    /** At least what the messages took on the wire. */
    private long sentBytes;

    private int syncs;
    private long bytesEver;
    private long arrivedNanos;
    private boolean hasResumed;

    Inbox(Channel channel, long seenNanos) {
        this.channel = channel;
        this.decoder = channel.pipeline().get(FrontendDecoder.class);
        this.lastSeen = new LastSeen(seenNanos);
        this.arrivedNanos = seenNanos;
    }

    void add(Frontend.Request request) {
        waiting.add(request);
        bytesEver += weight(request);
        count(request, 1);
        if (!memory.tryResize(bytes) || bytes > CAPACITY_BYTES) {
            channel.config().setAutoRead(false);
        }
    }

    /** See {@link LastSeen#noteInput}. */
    void noteEndOfRead(long lookedNanos, long now) {
        if (hasResumed) {
            hasResumed = false;
            lastSeen.noteResumption(now);
        }
        lastSeen.noteInput(bytesEver + decoder.bufferedBytes(), lookedNanos, now);
        boolean wasHeldUp = now - lookedNanos > 2 * Pauses.PERIOD.toNanos();
        arrivedNanos = now - (wasHeldUp ? Channels.inputAgeNanos(channel) : 0);
    }

    /** All that has been read had arrived by then. */
    long arrivedNanos() {
        return arrivedNanos;
    }

    /** The client had not gone before this. */
    long seenNanos() {
        return lastSeen.nanos();
    }

    /** Has these taken again, ahead of all others. */
    void putBack(List<Frontend.Request> requests) {
        for (Frontend.Request request : requests.reversed()) {
            waiting.addFirst(request);
            count(request, 1);
        }
    }

    /** Wakes the reader. This waits for the end of a read, so that the reader can see what follows each message. */
    void announce() {
        if (!waiting.isEmpty()) {
            arrived.fire();
        }
    }

    /** Wakes the reader even if nothing has arrived. */
    void wake() {
        arrived.fire();
    }

    boolean isAwaited() {
        return arrived.isAwaited();
    }

    boolean isEmpty() {
        return waiting.isEmpty();
    }

    /** Goes through the messages without taking them. */
    Iterator<Frontend.Request> lookAhead() {
        return waiting.iterator();
    }

    Frontend.@Nullable Request poll() {
        Frontend.Request request = waiting.poll();
        if (request != null) {
            count(request, -1);
            if (memory.tryResize(bytes)
                    && bytes <= CAPACITY_BYTES / 2
                    && !channel.config().isAutoRead()) {
                hasResumed = true;
                channel.config().setAutoRead(true);
            }
        }
        return request;
    }

    /** Takes so many messages that have been looked at. */
    void skip(int messages) {
        for (int i = 0; i < messages; i++) {
            var _ = poll();
        }
    }

    void close() {
        memory.close();
    }

    /** Whether the client may have sent more than has arrived, so that its close could be waiting behind that. */
    boolean mayHideAClose() {
        return sentBytes >= BACKLOG_BYTES || decoder.hasBufferedInput();
    }

    /** See {@link Presence.Line#backlogBytes}. */
    long backlogBytes() {
        return channel.config().isAutoRead() ? bytes + decoder.bufferedBytes() : Long.MAX_VALUE;
    }

    private void count(Frontend.Request request, int copies) {
        long weight = weight(request);
        bytes += copies * weight;
        sentBytes += copies * (weight - MESSAGE_OVERHEAD + framingOf(request));
        syncs += request instanceof Frontend.Sync ? copies : 0;
    }

    boolean hasSync() {
        return syncs > 0;
    }

    Stream<Frontend.Request> upToSync() {
        return waiting.stream().takeWhile(request -> !(request instanceof Frontend.Sync));
    }

    boolean nextIsBind() {
        return waiting.peek() instanceof Frontend.Bind;
    }

    boolean nextIsSync() {
        return waiting.peek() instanceof Frontend.Sync;
    }

    /** Whether the next message that does anything is known to be this portal's Execute. */
    boolean nextExecutes(String portal) {
        for (Frontend.Request request : waiting) {
            if (!(request instanceof Frontend.Describe)) {
                return request instanceof Frontend.Execute execute
                        && execute.portal().equals(portal);
            }
        }
        return false;
    }

    CompletableFuture<Done> await(Job job) {
        return arrived.await(job);
    }

    static long weight(Frontend.Request request) {
        return MESSAGE_OVERHEAD
                + switch (request) {
                    case Frontend.Query query -> query.sql().length();
                    case Frontend.Parse parse -> parse.sql().length() + 4L * parse.parameterTypes().length;
                    case Frontend.CopyData data -> data.bytes().length;
                    case Frontend.CopyFail fail -> fail.reason().length();
                    case Frontend.Bind bind -> valueBytes(bind);
                    default -> 0;
                };
    }

    /** At least the size of what a message has on the wire, besides its text or values. */
    private static long framingOf(Frontend.Request request) {
        return switch (request) {
            case Frontend.Bind bind ->
                FRAME_BYTES + bind.portal().length() + bind.statement().length();
            case Frontend.Execute execute -> FRAME_BYTES + execute.portal().length();
            case Frontend.Describe describe -> FRAME_BYTES + describe.name().length();
            case Frontend.Sync _ -> FRAME_BYTES;
            default -> MESSAGE_OVERHEAD;
        };
    }

    private static long valueBytes(Frontend.Bind bind) {
        long total =
                bind.parameterFormats().codes().length + (long) bind.results().codes().length;
        for (byte[] value : bind.values()) {
            total += Long.BYTES + (value == null ? 0L : value.length);
        }
        return total;
    }
}
