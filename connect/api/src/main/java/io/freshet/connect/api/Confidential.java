package io.freshet.connect.api;

import java.util.regex.Pattern;

/**
 * Marks the parts of a reason that only a superuser may see: a server's address, and whatever a server or the driver has
 * said, which can name a user, a database, a file or a value. A reason travels as text, and is shown by a gateway that may
 * no longer know the servers that it is about.
 */
public final class Confidential {
    private static final Pattern MARKS = Pattern.compile("[⟦⟧]");
    private static final Pattern MARKED = Pattern.compile("⟦[^⟧]*⟧?");

    private Confidential() {}

    public static String mark(Object part) {
        return "⟦" + shown(part.toString()) + "⟧";
    }

    /** The whole reason. */
    public static String shown(String reason) {
        return MARKS.matcher(reason).replaceAll("");
    }

    /** The reason without its marked parts. */
    public static String hidden(String reason) {
        return MARKED.matcher(reason).replaceAll("[hidden]");
    }
}
