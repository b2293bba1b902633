package io.freshet.expr.function;

import io.freshet.core.row.Allowance;

/** Finds a string in time that grows with the two lengths' sum. {@link String#indexOf} may take their product. */
final class TextSearch {
    /** Up to this length, the library's search is quicker even at its worst. */
    private static final int SHORT = 32;

    private final String sought;

    /** As in the method of Knuth, Morris and Pratt: for each prefix, the length of the longest shorter one that also ends it. */
    private final int[] borders;

    TextSearch(String sought) {
        this.sought = sought;
        Allowance.require((long) Integer.BYTES * sought.length());
        this.borders = new int[sought.length() <= SHORT ? 0 : sought.length()];
        for (int i = 1; i < borders.length; i++) {
            borders[i] = extend(borders[i - 1], sought.charAt(i));
        }
    }

    /** The first place from {@code start} on where the text has the string, or -1. */
    int in(String text, int start) {
        if (borders.length == 0) {
            return text.indexOf(sought, start);
        }
        int matched = 0;
        for (int at = start; at < text.length(); at++) {
            matched = extend(matched, text.charAt(at));
            if (matched == sought.length()) {
                return at + 1 - matched;
            }
        }
        return -1;
    }

    private int extend(int matched, char next) {
        int length = matched;
        while (length > 0 && sought.charAt(length) != next) {
            length = borders[length - 1];
        }
        return sought.charAt(length) == next ? length + 1 : 0;
    }
}
