package io.freshet.expr.function;

import io.freshet.core.SqlException;
import io.freshet.expr.Datum;
import io.freshet.expr.value.Errors;
import io.freshet.expr.value.Network;
import java.math.BigInteger;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Operators and functions on {@code inet} and {@code cidr}. */
final class NetworkFunctions {
    private NetworkFunctions() {}

    static void define(Library library) {
        test(library, ">>=", Network::covers);
        test(library, "<<=", (a, b) -> b.covers(a));
        test(library, ">>", (a, b) -> a.covers(b) && a.prefix() < b.prefix());
        test(library, "<<", (a, b) -> b.covers(a) && b.prefix() < a.prefix());
        test(library, "&&", (a, b) -> a.covers(b) || b.covers(a));
        test(library, "inet_same_family", (a, b) -> a.width() == b.width());
        defineParts(library);
        defineArithmetic(library);
    }

    private static void defineParts(Library library) {
        library.strict("family(inet) int4", a -> Datum.of(at(a, 0).width() == Network.V4 ? 4 : 6));
        library.strict("masklen(inet) int4", a -> Datum.of(at(a, 0).prefix()));
        library.strict("host(inet) text", a -> Datum.of(at(a, 0).host()));
        library.strict("abbrev(inet) text", a -> Datum.of(a.formatted(0)));
        library.strict("abbrev(cidr) text", a -> Datum.of(abbreviated(at(a, 0))));
        change(library, "network(inet) cidr", Network::network);
        change(library, "broadcast(inet) inet", n -> n.at(n.address().or(n.hostMask())));
        change(library, "hostmask(inet) inet", n -> n.at(n.hostMask()).withPrefix(n.width()));
        change(library, "netmask(inet) inet", n -> inverted(n.at(n.hostMask())).withPrefix(n.width()));
        library.strict("set_masklen(inet, int4) inet", a -> withPrefix(a).toDatum());
        library.strict(
                "set_masklen(cidr, int4) cidr", a -> withPrefix(a).network().toDatum());
        library.strict("inet_merge(inet, inet) cidr", a -> {
            Network left = at(a, 0);
            Network right = ofOneFamily(a, "merge");
            int shared = left.width() - left.address().xor(right.address()).bitLength();
            return left.withPrefix(Math.min(shared, Math.min(left.prefix(), right.prefix())))
                    .network()
                    .toDatum();
        });
    }

    private static void defineArithmetic(Library library) {
        change(library, "~(inet) inet", NetworkFunctions::inverted);
        library.strict("&(inet, inet) inet", a -> bitwise(a, "AND", BigInteger::and));
        library.strict("|(inet, inet) inet", a -> bitwise(a, "OR", BigInteger::or));
        library.strict("+(inet, int8) inet", a -> plus(at(a, 0), a.word(1)));
        library.strict("+(int8, inet) inet", a -> plus(at(a, 1), a.word(0)));
        library.strict("-(inet, int8) inet", a -> plus(at(a, 0), -a.word(1)));
        library.strict("-(inet, inet) int8", a -> {
            BigInteger difference =
                    at(a, 0).address().subtract(ofOneFamily(a, "subtract").address());
            // PostgreSQL lets the difference of two IPv6 addresses wrap around.
            BigInteger wrapped = difference
                    .subtract(BigInteger.valueOf(difference.longValue()))
                    .mod(BigInteger.ONE.shiftLeft(Network.V6));
            if (wrapped.signum() != 0) {
                throw outOfRange();
            }
            return Datum.of(difference.longValue());
        });
    }

    private static void test(Library library, String name, BiPredicate<Network, Network> test) {
        library.strict(name + "(inet, inet) bool", a -> Datum.of(test.test(at(a, 0), at(a, 1))));
    }

    private static void change(Library library, String declaration, UnaryOperator<Network> change) {
        library.strict(declaration, a -> change.apply(at(a, 0)).toDatum());
    }

    private static Network at(Arguments a, int index) {
        return Network.of(a.get(index));
    }

    /** The second argument, which must be of the first one's family. */
    private static Network ofOneFamily(Arguments a, String verb) {
        if (at(a, 0).width() != at(a, 1).width()) {
            throw Errors.invalidParameter("cannot " + verb + " inet values of different sizes");
        }
        return at(a, 1);
    }

    private static Network inverted(Network network) {
        return network.at(network.address().xor(network.withPrefix(0).hostMask()));
    }

    private static Network withPrefix(Arguments a) {
        Network network = at(a, 0);
        if (a.word(1) < -1 || a.word(1) > network.width()) {
            throw Errors.invalidParameter("invalid mask length: " + a.word(1));
        }
        return network.withPrefix(a.word(1) < 0 ? network.width() : a.integer(1));
    }

    private static Datum bitwise(Arguments a, String verb, BinaryOperator<BigInteger> operation) {
        Network left = at(a, 0);
        Network right = ofOneFamily(a, verb);
        return new Network(
                        left.width(),
                        operation.apply(left.address(), right.address()),
                        Math.max(left.prefix(), right.prefix()))
                .toDatum();
    }

    private static Datum plus(Network network, long steps) {
        BigInteger address = network.address().add(BigInteger.valueOf(steps));
        if (address.signum() < 0 || address.bitLength() > network.width()) {
            throw outOfRange();
        }
        return network.at(address).toDatum();
    }

    /** Without the octets that are past the prefix. */
    private static String abbreviated(Network network) {
        if (network.width() == Network.V6) {
            throw SqlException.unsupported("abbrev of an IPv6 cidr");
        }
        return Stream.of(network.host().split("\\.", -1))
                .limit(Math.max(1, Math.ceilDiv(network.prefix(), Byte.SIZE)))
                .collect(Collectors.joining(".", "", "/" + network.prefix()));
    }

    private static SqlException outOfRange() {
        return Errors.outOfRange("result is out of range");
    }
}
