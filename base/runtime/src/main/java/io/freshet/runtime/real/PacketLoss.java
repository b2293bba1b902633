package io.freshet.runtime.real;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import io.netty.channel.Channel;
import io.netty.channel.unix.RawUnixChannelOption;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * Injects a loss of packets. Linux lets a process filter what its own sockets receive, before TCP sees it, so the sender's TCP
 * has to recover just as it does on a bad network.
 */
final class PacketLoss {
    private static final int SOL_SOCKET = 1;
    private static final int SO_ATTACH_FILTER = 26;
    /** A {@code sock_fprog}: the number of instructions, and their address. */
    private static final int PROGRAM_BYTES = 16;

    private static final RawUnixChannelOption FILTER =
            new RawUnixChannelOption("SO_ATTACH_FILTER", SOL_SOCKET, SO_ATTACH_FILTER, PROGRAM_BYTES);

    private static final short INSTRUCTIONS = 4;
    private static final int LOAD = 0x20;
    private static final int JUMP_IF_GREATER = 0x25;
    private static final int KEEP_BYTES = 0x06;
    /** {@code SKF_AD_OFF + SKF_AD_RANDOM}, from where a load gives 32 random bits. */
    private static final int RANDOM = -0x1000 + 56;

    private PacketLoss() {}

    /** Has the socket drop so many percent of the packets that come to it. */
    static void set(Channel socket, int percent) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment code = arena.allocate((long) Long.BYTES * INSTRUCTIONS, Long.BYTES);
            ByteBuffer out = code.asByteBuffer().order(ByteOrder.nativeOrder());
            put(out, LOAD, 0, RANDOM);
            put(out, JUMP_IF_GREATER, 1, (int) (0xFFFF_FFFFL * percent / 100));
            put(out, KEEP_BYTES, 0, 0);
            put(out, KEEP_BYTES, 0, -1);
            MemorySegment program = arena.allocate(PROGRAM_BYTES, Long.BYTES);
            program.set(JAVA_SHORT, 0, INSTRUCTIONS);
            program.set(ADDRESS, Long.BYTES, code);
            socket.config()
                    .setOption(
                            FILTER,
                            ByteBuffer.allocate(PROGRAM_BYTES)
                                    .put(program.asByteBuffer())
                                    .flip());
        }
    }

    private static void put(ByteBuffer out, int operation, int skippedIfTrue, int operand) {
        out.putShort((short) operation).put((byte) skippedIfTrue).put((byte) 0).putInt(operand);
    }
}
