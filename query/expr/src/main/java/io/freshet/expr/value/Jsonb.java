package io.freshet.expr.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Converts between {@code jsonb} values and trees. Numbers keep their scale; of equal keys the last wins. */
public final class Jsonb {
    private static final int MAX_DEPTH = 1000;
    private static final ObjectMapper READER = JsonMapper.builder(JsonFactory.builder()
                    .streamReadConstraints(StreamReadConstraints.builder()
                            .maxNestingDepth(MAX_DEPTH)
                            .maxNumberLength(Numerics.MAX_WHOLE_DIGITS + Numerics.MAX_SCALE)
                            .maxStringLength(Integer.MAX_VALUE)
                            .maxNameLength(Integer.MAX_VALUE)
                            .build())
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .build())
            .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS, DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
            .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
            .build();
    private static final Comparator<byte[]> KEY_ORDER =
            Comparator.<byte[]>comparingInt(key -> key.length).thenComparing(Arrays::compareUnsigned);

    private Jsonb() {}

    /** A fresh tree of the value, which the caller may change. */
    public static JsonNode of(Datum value) {
        return read(value.text());
    }

    public static JsonNode read(String text) {
        try (JsonParser parser = new MeteredParser(READER.createParser(text), 3L * text.length())) {
            JsonNode document = READER.readTree(parser);
            if (document == null) {
                throw invalid("the input is empty");
            }
            return document;
        } catch (StreamConstraintsException e) {
            throw Errors.limitExceeded(e.getOriginalMessage());
        } catch (JsonProcessingException e) {
            throw invalid(e.getOriginalMessage());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (NumberFormatException _) {
            throw Numerics.overflow();
        }
    }

    /** Whether the value is sure to be within the limit on depth when it is put in an array. */
    public static boolean canBeNested(Datum value) {
        if (value.bytes().length < MAX_DEPTH) {
            return true;
        }
        int brackets = 0;
        for (byte each : value.bytes()) {
            brackets += each == '[' || each == '{' ? 1 : 0;
        }
        return brackets < MAX_DEPTH;
    }

    public static JsonParser parser(String text) throws IOException {
        return READER.createParser(text.toCharArray());
    }

    public static Datum toDatum(JsonNode document) {
        return write(document, UnaryOperator.identity());
    }

    /** An object's members in the order of {@code jsonb}: shorter keys first. */
    public static List<Map.Entry<String, JsonNode>> members(JsonNode object) {
        return object.properties().stream()
                .sorted(Comparator.comparing(member -> member.getKey().getBytes(UTF_8), KEY_ORDER))
                .toList();
    }

    static Datum write(JsonNode document, UnaryOperator<BigDecimal> numbers) {
        StringBuilder out = new StringBuilder();
        write(document, numbers, 0, out);
        return Datum.of(out.toString());
    }

    private static void write(JsonNode node, UnaryOperator<BigDecimal> numbers, int depth, StringBuilder out) {
        int before = out.length();
        if (depth > MAX_DEPTH) {
            throw Errors.limitExceeded("JSON is nested more than " + MAX_DEPTH + " deep");
        }
        String separator = "";
        switch (node.getNodeType()) {
            case STRING -> JsonText.appendString(checkString(node.textValue()), out);
            case NUMBER ->
                out.append(Numerics.decimal(Numerics.of(numbers.apply(Numerics.charged(node.decimalValue()))))
                        .toPlainString());
            case ARRAY -> {
                out.append('[');
                for (JsonNode element : node) {
                    write(element, numbers, depth + 1, out.append(separator));
                    separator = ", ";
                }
                out.append(']');
            }
            case OBJECT -> {
                out.append('{');
                for (Map.Entry<String, JsonNode> member : members(node)) {
                    JsonText.appendString(checkString(member.getKey()), out.append(separator));
                    write(member.getValue(), numbers, depth + 1, out.append(": "));
                    separator = ", ";
                }
                out.append('}');
            }
            default -> out.append(node.asText());
        }
        Errors.checkGrowth(before, out.length());
    }

    /** The string, if text can hold it. JSON's escapes can spell some that it can't. */
    public static String checkString(String text) {
        if (text.indexOf(0) >= 0) {
            throw new SqlException(SqlState.UNTRANSLATABLE_CHARACTER, "\\u0000 cannot be converted to text");
        }
        if (text.codePoints().anyMatch(c -> Character.getType(c) == Character.SURROGATE)) {
            throw invalid("a Unicode surrogate lacks its partner");
        }
        return text;
    }

    private static SqlException invalid(String reason) {
        return new SqlException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid input syntax for type json: " + reason);
    }
}
