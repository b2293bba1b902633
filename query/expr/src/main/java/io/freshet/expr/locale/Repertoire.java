package io.freshet.expr.locale;

import com.ibm.icu.text.UnicodeSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The characters that each version of Unicode has. A server with an older one takes the rest for unassigned. */
public final class Repertoire {
    /** Times ten, newest first. The oldest is that of the oldest systems still in use. */
    public static final List<Integer> VERSIONS =
            List.of(180, 170, 160, 151, 150, 140, 130, 121, 120, 110, 100, 90, 80, 70, 62);

    private static final Map<Integer, UnicodeSet> ASSIGNED = new ConcurrentHashMap<>();

    private Repertoire() {}

    /** A printable character that a version was the first to have. */
    public static String newIn(int version) {
        int next = VERSIONS.indexOf(version) + 1;
        UnicodeSet older = of(next < VERSIONS.size() ? VERSIONS.get(next) : version - 1);
        return Character.toString(of(version)
                .cloneAsThawed()
                .removeAll(older)
                .retainAll(new UnicodeSet("[[:L:][:S:]]"))
                .charAt(0));
    }

    /** With the characters for private use. Version 0 is whatever ICU has. */
    public static UnicodeSet of(int version) {
        return ASSIGNED.computeIfAbsent(
                version,
                _ -> new UnicodeSet(
                                version == 0 ? "[:^Cn:]" : "[[:age=" + version / 10 + "." + version % 10 + ":]-[:Cn:]]")
                        .freeze());
    }
}
