package io.freshet.expr.value;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.TypeKind;
import java.math.BigInteger;
import java.net.Inet6Address;
import java.nio.ByteBuffer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code inet}, and {@code cidr}, which has no bit set beyond its prefix. */
record NetworkType(TypeKind kind) implements PlainBytesType {
    private static final Pattern V4 = Pattern.compile("(\\d{1,9}(?:\\.\\d{1,9}){0,3})(?:/(\\d{1,9}))?");
    private static final Pattern V6 = Pattern.compile(
            "((?:\\p{XDigit}{0,4}:){2,8}(?:\\p{XDigit}{0,4}|(?:(?:0|[1-9]\\d{0,2})\\.){3}(?:0|[1-9]\\d{0,2})))(?:/(0|[1-9]\\d{0,2}))?");
    /** The wire's numbers for the families. */
    private static final byte FAMILY_V4 = 2;

    private static final byte FAMILY_V6 = 3;
    private static final int HEADER = 4;

    @Override
    public Datum parse(String text) {
        Matcher parts = (text.contains(":") ? V6 : V4).matcher(text);
        Network network = !parts.matches() ? null : text.contains(":") ? readV6(parts) : readV4(parts);
        if (network == null || network.prefix() > network.width()) {
            throw Errors.invalidSyntax(kind.sqlName(), text);
        }
        if (!fits(network)) {
            throw new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid cidr value: \"" + text + "\"");
        }
        return network.toDatum();
    }

    private boolean fits(Network network) {
        return kind == TypeKind.INET || network.equals(network.network());
    }

    private @Nullable Network readV4(Matcher parts) {
        int[] octets = Stream.of(parts.group(1).split("\\.", -1))
                .mapToInt(Integer::parseInt)
                .toArray();
        long address = 0;
        for (int i = 0; i < octets.length; i++) {
            if (octets[i] > 0xFF) {
                return null;
            }
            address |= (long) octets[i] << (24 - Byte.SIZE * i);
        }
        int prefix = parts.group(2) != null
                ? Integer.parseInt(parts.group(2))
                : kind == TypeKind.CIDR ? classfulPrefix(octets) : Network.V4;
        return kind == TypeKind.INET && prefix / Byte.SIZE > octets.length
                ? null
                : new Network(Network.V4, BigInteger.valueOf(address), prefix);
    }

    /** A network without a prefix has that of its class, or as many bits as were written. */
    private static int classfulPrefix(int[] octets) {
        int first = octets[0];
        int ofClass = first >= 240 ? 32 : first >= 224 ? 8 : first >= 192 ? 24 : first >= 128 ? 16 : 8;
        return first == 224 && octets.length == 1 ? 4 : Math.max(ofClass, Byte.SIZE * octets.length);
    }

    private static @Nullable Network readV6(Matcher parts) {
        try {
            byte[] bytes = Inet6Address.ofLiteral(parts.group(1)).getAddress();
            // The JDK gives an IPv4 address for one that is mapped into IPv6.
            long mapped = bytes.length == Integer.BYTES ? 0xFFFFL << Network.V4 : 0;
            return new Network(
                    Network.V6,
                    new BigInteger(1, bytes).or(BigInteger.valueOf(mapped)),
                    parts.group(2) == null ? Network.V6 : Integer.parseInt(parts.group(2)));
        } catch (IllegalArgumentException _) {
            return null;
        }
    }

    @Override
    public String format(Datum value) {
        Network network = Network.of(value);
        return kind == TypeKind.INET && network.prefix() == network.width() ? network.host() : network.toString();
    }

    @Override
    public Datum receive(byte[] binary) {
        int width = binary.length > 0 && binary[0] == FAMILY_V4 ? Network.V4 : Network.V6;
        int length = width / Byte.SIZE;
        Binary.exactly(binary, HEADER + length, kind.sqlName());
        Network network = new Network(width, new BigInteger(1, binary, HEADER, length), binary[1] & 0xFF);
        if (binary[0] != family(network) || binary[3] != length || network.prefix() > width || !fits(network)) {
            throw Errors.invalidBinary(kind.sqlName());
        }
        return network.toDatum();
    }

    @Override
    public byte[] send(Datum value) {
        Network network = Network.of(value);
        byte[] address = network.bytes();
        return ByteBuffer.allocate(HEADER + address.length)
                .put(family(network))
                .put((byte) network.prefix())
                .put((byte) (kind == TypeKind.CIDR ? 1 : 0))
                .put((byte) address.length)
                .put(address)
                .array();
    }

    private static byte family(Network network) {
        return network.width() == Network.V4 ? FAMILY_V4 : FAMILY_V6;
    }
}
