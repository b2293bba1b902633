package io.freshet.expr.locale;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;

/**
 * How each provider defines the classes of regular expressions by Unicode's properties, in ICU's notation for sets.
 *
 * @param unicode the server's version, times ten; 0 for the newest
 */
record CharacterClasses(Collation.Provider provider, int unicode) {
    String pattern(String name) {
        boolean icu = provider == Collation.Provider.ICU;
        boolean full = provider == Collation.Provider.BUILTIN_FULL;
        boolean glibc = provider == Collation.Provider.GLIBC;
        return switch (name) {
            case "alpha" -> icu ? "[:L:]" : alphabetic() + (glibc ? "[[:Nd:]-[0-9]]" : "");
            case "digit" -> icu || full ? "[:Nd:]" : "[0-9]";
            case "alnum" -> pattern("alpha") + pattern("digit");
            case "word" -> pattern("alnum") + "[_]";
            case "upper" -> icu ? "[:Lu:]" : glibc ? "[:Uppercase:][:Lt:]" : "[:Uppercase:]";
            case "lower" ->
                (icu ? "[:Ll:]" : lowercase())
                        + before(170, "\\u0295")
                        + (glibc ? "[\\u01C5\\u01C8\\u01CB\\u01F2]" : "");
            case "space" ->
                icu
                        ? "[:White_Space:][\\u001C-\\u001F]"
                        : glibc ? "[[:White_Space:]-[\\u0085\\u00A0\\u2007\\u202F]]" : "[:White_Space:]";
            case "graph" -> icu ? "[^[:Cc:][:Cf:][:Cs:][:Z:]]" : "[^[:Cc:][:Cs:]" + pattern("space") + "]";
            case "print" -> icu ? "[:^C:]" : pattern("graph") + "[:Zs:]";
            case "punct" ->
                icu || full
                        ? "[:P:]"
                        : glibc
                                ? "[" + pattern("graph") + "-[" + pattern("alnum") + "]]"
                                : "[[:P:][:S:]-[:Alphabetic:]]";
            case "blank" -> "[\\u0009\\u0020]";
            case "cntrl" -> "[:Cc:]";
            case "xdigit" -> "[0-9A-Fa-f]";
            case "ascii" -> "[\\u0000-\\u007F]";
            default ->
                throw new SqlException(
                        SqlState.INVALID_REGULAR_EXPRESSION, "invalid regular expression: invalid character class");
        };
    }

    private String alphabetic() {
        return "[[:Alphabetic:]-" + before(160, "\\u0363-\\u036F\\u1DD3-\\u1DE6") + "-"
                + before(150, "\\u0C04\\u0F82\\u0F83\\U00011080\\U00011081") + "]";
    }

    private String lowercase() {
        return "[[:Lowercase:]-" + before(150, "\\u10FC\\uA7F2-\\uA7F4\\uAB69") + "]";
    }

    /** Characters whose property Unicode changed in a version, if the server's is older. */
    private String before(int version, String characters) {
        return "[" + (unicode != 0 && unicode < version ? characters : "") + "]";
    }
}
