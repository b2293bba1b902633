package io.freshet.expr.locale;

import com.ibm.icu.text.UnicodeSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;

/** Strings on which two implementations of a collation must agree before one is taken for the other. */
public final class SampleTexts {
    /** Every pair of these is tried, for the letters that a language sorts as one and for what it makes of punctuation. */
    public static final String COMMON = "abcdefghijklmnopqrstuvwxyzACDEHILNSZ019 -_.,'@/äåæçéèíñöøßüžÅÖ\u0301\u0308";

    private static final int LONGER_STRINGS = 4000;

    private SampleTexts() {}

    /** From here on are the ideographs, the Korean syllables, and the scripts and symbols that few texts have. */
    public static final int FIRST_RARE = 0x3100;

    /**
     * Unicode's characters, and many short strings. They are the same every time.
     *
     * @param step one in this many of the characters from {@link #FIRST_RARE} on is taken
     */
    public static List<String> forOrder(int step) {
        List<String> texts = new ArrayList<>();
        new UnicodeSet("[^[:Cn:][:Co:][:Cs:]\\u0000]")
                .codePointStream()
                .filter(c -> c < FIRST_RARE || c % step == 0)
                .mapToObj(Character::toString)
                .forEach(texts::add);
        COMMON.chars()
                .forEach(first ->
                        COMMON.chars().forEach(second -> texts.add(Character.toString(first) + (char) second)));
        Random random = new Random(0);
        for (int i = 0; i < LONGER_STRINGS; i++) {
            // Few letters, so that strings tie on them and accents, case and punctuation must decide.
            String letters = i % 2 == 0 ? COMMON : "eEéèo 1-2";
            texts.add(random.ints(3 + i % 4, 0, letters.length())
                    .mapToObj(at -> letters.substring(at, at + 1))
                    .collect(Collectors.joining()));
        }
        return texts;
    }

    /** Each character that has another case, and words in which a letter's case depends on its neighbours. */
    public static List<String> forCase() {
        List<String> texts = new ArrayList<>(List.of("ΟΔΟΣ οδός", "İstanbul Ii", "straße"));
        new UnicodeSet("[:Changes_When_Casemapped:]").forEach(texts::add);
        return texts;
    }
}
