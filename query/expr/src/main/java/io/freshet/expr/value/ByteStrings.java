package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The hex and escape spellings of bytes. */
public final class ByteStrings {
    private static final Pattern HEX = Pattern.compile("(?:[ \\t\\r\\n]|\\p{XDigit}{2})*+");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(\\\\|[0-3][0-7]{2})?");

    private ByteStrings() {}

    public static byte[] fromHex(String text) {
        if (!HEX.matcher(text).matches()) {
            throw Errors.invalidParameter("invalid hexadecimal data");
        }
        return HexFormat.of().parseHex(text.replaceAll("\\s", ""));
    }

    public static byte[] unescape(String text) {
        // In ISO 8859-1 each byte is one character, so a regular expression can work on bytes.
        String bytes = new String(text.getBytes(UTF_8), ISO_8859_1);
        return ESCAPE.matcher(bytes)
                .replaceAll(escape -> {
                    String code = escape.group(1);
                    if (code == null) {
                        throw Errors.invalidSyntax("bytea", text);
                    }
                    return Matcher.quoteReplacement(
                            code.equals("\\") ? code : Character.toString(Integer.parseInt(code, 8)));
                })
                .getBytes(ISO_8859_1);
    }

    public static String escape(byte[] bytes) {
        StringBuilder out = new StringBuilder();
        for (byte b : bytes) {
            if (b <= 0) {
                out.append("\\%03o".formatted(b & 0xFF));
            } else {
                out.append(b == '\\' ? "\\\\" : Character.toString(b));
            }
        }
        return out.toString();
    }
}
