package io.freshet.expr.value;

import io.freshet.expr.Datum;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * An {@code inet} or {@code cidr} value. It is encoded as its address's length, its network, its prefix and its address,
 * so that the order of the bytes is PostgreSQL's.
 *
 * @param width 32 or 128
 * @param prefix how many of the address's bits are the network's
 */
public record Network(int width, BigInteger address, int prefix) {
    public static final int V4 = 32;
    public static final int V6 = 128;
    private static final int GROUPS = 8;

    public static Network of(Datum value) {
        byte[] bytes = value.bytes();
        int length = bytes[0];
        return new Network(length * Byte.SIZE, new BigInteger(1, bytes, length + 2, length), bytes[length + 1] & 0xFF);
    }

    public Datum toDatum() {
        int length = width / Byte.SIZE;
        return Datum.of(ByteBuffer.allocate(2 * length + 2)
                .put((byte) length)
                .put(network().bytes())
                .put((byte) prefix)
                .put(bytes())
                .array());
    }

    byte[] bytes() {
        byte[] withLead = address.setBit(width).toByteArray();
        return Arrays.copyOfRange(withLead, 1, withLead.length);
    }

    /** Ones in the bits that are the host's. */
    public BigInteger hostMask() {
        return BigInteger.ONE.shiftLeft(width - prefix).subtract(BigInteger.ONE);
    }

    /** With zeros in the bits that are the host's. */
    public Network network() {
        return at(address.andNot(hostMask()));
    }

    public Network at(BigInteger otherAddress) {
        return new Network(width, otherAddress, prefix);
    }

    public Network withPrefix(int otherPrefix) {
        return new Network(width, address, otherPrefix);
    }

    /** Whether the other's network is this one's, or a part of it. */
    public boolean covers(Network other) {
        return width == other.width
                && prefix <= other.prefix
                && network().equals(other.withPrefix(prefix).network());
    }

    /** The address without its prefix. The first longest run of zero groups is left out. */
    public String host() {
        if (width == V4) {
            return dotted();
        }
        int[] groups = IntStream.range(0, GROUPS)
                .map(i -> address.shiftRight(V6 - 16 * (i + 1)).intValue() & 0xFFFF)
                .toArray();
        int start = 0;
        int longest = 0;
        for (int i = 0, run = 0; i < GROUPS; i++) {
            run = groups[i] == 0 ? run + 1 : 0;
            if (run > longest) {
                longest = run;
                start = i + 1 - run;
            }
        }
        if (start == 0 && (longest == 6 || (longest == 5 && groups[5] == 0xFFFF))) {
            return (longest == 5 ? "::ffff:" : "::") + dotted();
        }
        return longest < 2
                ? hex(groups, 0, GROUPS)
                : hex(groups, 0, start) + "::" + hex(groups, start + longest, GROUPS);
    }

    private String dotted() {
        return IntStream.of(24, 16, 8, 0)
                .mapToObj(shift -> Integer.toString(address.intValue() >>> shift & 0xFF))
                .collect(Collectors.joining("."));
    }

    private static String hex(int[] groups, int from, int to) {
        return Arrays.stream(groups, from, to).mapToObj(Integer::toHexString).collect(Collectors.joining(":"));
    }

    /** The address and its prefix, as a cast to text gives them. */
    @Override
    public String toString() {
        return host() + "/" + prefix;
    }
}
