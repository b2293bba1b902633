package io.freshet.gateway.settings;

import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Reads the {@code options} startup parameter: {@code -c name=value} or {@code --name=value}, any number of times. */
public final class StartupOptions {
    private StartupOptions() {}

    public static Map<String, String> parse(String options) {
        Map<String, String> settings = new LinkedHashMap<>();
        Deque<String> words = words(options);
        while (!words.isEmpty()) {
            String word = words.remove();
            String assignment = "";
            if (word.equals("-c") && !words.isEmpty()) {
                assignment = words.remove();
            } else if (word.startsWith("-c") || word.startsWith("--")) {
                assignment = word.substring(2);
            }
            int equals = assignment.indexOf('=');
            if (equals < 1) {
                throw new SqlException(
                        SqlState.SYNTAX_ERROR, "invalid startup option \"" + word + "\": expected -c name=value");
            }
            settings.put(assignment.substring(0, equals).replace('-', '_'), assignment.substring(equals + 1));
        }
        return settings;
    }

    /** Splits at spaces, except where a backslash escapes one. */
    private static Deque<String> words(String text) {
        Deque<String> words = new ArrayDeque<>();
        StringBuilder word = new StringBuilder();
        for (int i = 0; i <= text.length(); i++) {
            if (i < text.length() && !Character.isWhitespace(text.charAt(i))) {
                i += text.charAt(i) == '\\' && i + 1 < text.length() ? 1 : 0;
                word.append(text.charAt(i));
            } else if (!word.isEmpty()) {
                words.add(word.toString());
                word.setLength(0);
            }
        }
        return words;
    }
}
