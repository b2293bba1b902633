package io.freshet.expr;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.core.codec.Tag;

/**
 * How text is ordered, and which of its characters are letters of which case. It says all that a node needs to follow
 * it, so every node agrees whatever its operating system has installed.
 *
 * @param name PostgreSQL's, for {@code COLLATE} and for messages
 * @param deterministic whether only identical strings are equal
 */
public record Collation(String name, Order order, Letters letters, boolean deterministic) {
    public static final Collation C = new Collation("C", Order.BYTES, Letters.ASCII, true);

    /** Whose rules they are. */
    public enum Provider {
        /** The order of code points, and letters only in ASCII. */
        @Tag(1)
        C,
        /** PostgreSQL's own, with one letter for one. */
        @Tag(2)
        BUILTIN,
        /** PostgreSQL's own, with Unicode's full case mappings. */
        @Tag(3)
        BUILTIN_FULL,
        @Tag(4)
        ICU,
        @Tag(5)
        GLIBC,
        /** Rules that Freshet could not reproduce. Whatever depends on them is refused. */
        @Tag(6)
        UNKNOWN,
        /** None, because operands with different collations met. */
        @Tag(7)
        CONFLICT,
        /** One of MySQL's that gives each character weights of its own. */
        @Tag(190)
        MYSQL
    }

    /**
     * The rules of the order.
     *
     * @param locale ICU's name for it, or the name of one of the C library's tables
     * @param rules ICU's further rules, or none
     * @param unicode the version of Unicode that the server's ICU knows, times ten; 0 for the newest
     * @param disputed the characters that the server puts elsewhere, as a set in ICU's notation; or empty
     */
    public record Order(Provider provider, String locale, String rules, int unicode, String disputed) {
        public static final Order BYTES = of(Provider.C);
        public static final Order UNKNOWN = of(Provider.UNKNOWN);

        public static Order of(Provider provider) {
            return of(provider, "", "", 0);
        }

        public static Order of(Provider provider, String locale, String rules, int unicode) {
            return new Order(provider, locale, rules, unicode, "");
        }

        public Order disputing(String characters) {
            return new Order(provider, locale, rules, unicode, characters);
        }
    }

    /**
     * The rules of letters and their cases.
     *
     * @param unicode the version of Unicode that the server knows, times ten; 0 for the newest
     */
    public record Letters(Provider provider, String locale, int unicode) {
        public static final Letters ASCII = of(Provider.C);
        public static final Letters UNKNOWN = of(Provider.UNKNOWN);

        public static Letters of(Provider provider) {
            return new Letters(provider, "", 0);
        }

        /** Whether both give every letter the same cases. */
        boolean isLike(Letters other) {
            return equals(other) || (hasIcusUsualCases() && other.hasIcusUsualCases() && unicode == other.unicode);
        }

        /** These languages change cases in their own way, or break words elsewhere for {@code initcap}. */
        private boolean hasIcusUsualCases() {
            return provider == Provider.ICU
                    && locale.matches("(?!az|el|fi|hy|lt|nl|sv|tr)([a-z]{2}|und)?([-_][A-Z]{2})?");
        }
    }

    /** Whether strings are ordered, and equal, as their bytes are. */
    public boolean isBytewise() {
        return order.provider == Provider.C;
    }

    /** Refuses what depends on an order that isn't known. */
    public void requireOrder() {
        require(order.provider, "the order of text");
    }

    /** The error for ordering a string that holds one of the disputed characters. */
    public SqlException dispute(String character) {
        return refusal(
                SqlState.FEATURE_NOT_SUPPORTED,
                "ordering text that holds \"" + character + "\" under collation \"" + name
                        + "\" is not supported, because the server's library puts that character elsewhere than Freshet's");
    }

    /** Refuses what depends on letters that aren't known. */
    public void requireLetters() {
        require(letters.provider, "the case of letters");
    }

    public void requireEquality() {
        if (!deterministic) {
            require(order.provider, "the equality of text");
        }
    }

    /** Refuses an operation, such as "ILIKE", that has no meaning where different strings are equal. */
    public void requireDeterministic(String operation) {
        requireEquality();
        if (!deterministic) {
            throw refusal(
                    SqlState.FEATURE_NOT_SUPPORTED, "nondeterministic collations are not supported for " + operation);
        }
    }

    /** Refuses a search for part of a string, where MySQL's would not go by the collation as PostgreSQL's does. */
    public void requireSearch() {
        if (order.provider == Provider.MYSQL) {
            throw refusal(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    "patterns and searches under collation \"" + name + "\" are not supported");
        }
    }

    private void require(Provider provider, String what) {
        if (provider == Provider.CONFLICT) {
            throw refusal(
                    SqlState.INDETERMINATE_COLLATION,
                    "could not determine which collation to use for " + what + ": " + name);
        }
        if (provider == Provider.UNKNOWN) {
            throw refusal(
                    SqlState.FEATURE_NOT_SUPPORTED,
                    what + " under collation \"" + name
                            + "\" is not supported, because Freshet's rules for it differ from the server's");
        }
    }

    private SqlException refusal(SqlState state, String message) {
        // In a database of another encoding, "C" is the order of that one's bytes.
        String wayOut = name.startsWith("C in ")
                ? "ucs_basic to use the order of Unicode"
                : "\"C\" to use the order and letters of ASCII";
        return new SqlException(state, message + "; add COLLATE " + wayOut);
    }
}
