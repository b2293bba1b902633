package io.freshet.expr.value;

import io.freshet.expr.Datum;

/** Writes JSON strings with the same escapes as PostgreSQL. */
public final class JsonText {
    private JsonText() {}

    public static void appendString(String text, StringBuilder out) {
        out.append('"');
        for (int i = 0; i < text.length(); i++) {
            char c = text.charAt(i);
            switch (c) {
                case '"' -> out.append("\\\"");
                case '\\' -> out.append("\\\\");
                case '\b' -> out.append("\\b");
                case '\f' -> out.append("\\f");
                case '\n' -> out.append("\\n");
                case '\r' -> out.append("\\r");
                case '\t' -> out.append("\\t");
                default -> {
                    if (c < ' ') {
                        out.append("\\u%04x".formatted((int) c));
                    } else {
                        out.append(c);
                    }
                }
            }
        }
        out.append('"');
    }

    /** Appends what {@code to_json} gives for a value that may be NULL. */
    public static void append(ValueType type, Datum value, StringBuilder out) {
        if (value.isNull()) {
            out.append("null");
        } else {
            type.appendJson(value, out);
        }
    }
}
