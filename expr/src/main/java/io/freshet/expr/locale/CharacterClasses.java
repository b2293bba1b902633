package io.freshet.expr.locale;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Collation;

/** How each provider defines the classes of regular expressions by Unicode's properties, in ICU's notation for sets. */
final class CharacterClasses {
    private CharacterClasses() {}

    static String pattern(Collation.Provider provider, String name) {
        boolean icu = provider == Collation.Provider.ICU;
        boolean full = provider == Collation.Provider.BUILTIN_FULL;
        boolean glibc = provider == Collation.Provider.GLIBC;
        return switch (name) {
            case "alpha" -> icu ? "[:L:]" : glibc ? "[[:Alphabetic:][:Nd:]-[0-9]]" : "[:Alphabetic:]";
            case "digit" -> icu || full ? "[:Nd:]" : "[0-9]";
            case "alnum" -> pattern(provider, "alpha") + pattern(provider, "digit");
            case "word" -> pattern(provider, "alnum") + "[_]";
            case "upper" -> icu ? "[:Lu:]" : glibc ? "[:Uppercase:][:Lt:]" : "[:Uppercase:]";
            case "lower" -> icu ? "[:Ll:]" : glibc ? "[:Lowercase:][\\u01C5\\u01C8\\u01CB\\u01F2]" : "[:Lowercase:]";
            case "space" ->
                icu
                        ? "[:White_Space:][\\u001C-\\u001F]"
                        : glibc ? "[[:White_Space:]-[\\u0085\\u00A0\\u2007\\u202F]]" : "[:White_Space:]";
            case "graph" -> icu ? "[^[:Cc:][:Cf:][:Cs:][:Z:]]" : "[^[:Cc:][:Cs:]" + pattern(provider, "space") + "]";
            case "print" -> icu ? "[:^C:]" : pattern(provider, "graph") + "[:Zs:]";
            case "punct" ->
                icu || full
                        ? "[:P:]"
                        : glibc
                                ? "[" + pattern(provider, "graph") + "-[" + pattern(provider, "alnum") + "]]"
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
}
