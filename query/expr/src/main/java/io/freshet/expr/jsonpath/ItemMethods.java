package io.freshet.expr.jsonpath;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.POJONode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.freshet.core.SqlException;
import io.freshet.core.SqlState;
import io.freshet.expr.Datum;
import io.freshet.expr.SqlType;
import io.freshet.expr.TypeKind;
import io.freshet.expr.value.Ascii;
import io.freshet.expr.value.JsonPath.Method;
import io.freshet.expr.value.Numerics;
import io.freshet.expr.value.ValueType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;

/** The methods that make one item of one, and arithmetic. */
final class ItemMethods {
    private ItemMethods() {}

    static JsonNode apply(Method method, JsonNode item) {
        String name = method.name();
        return switch (name) {
            case "type" ->
                TextNode.valueOf(
                        item.isPojo()
                                ? Moment.of(item).kind().sqlName()
                                : Ascii.lower(item.getNodeType().name()));
            case "abs" -> number(numeric(name, item).abs());
            case "floor" -> number(numeric(name, item).setScale(0, RoundingMode.FLOOR));
            case "ceiling" -> number(numeric(name, item).setScale(0, RoundingMode.CEILING));
            case "double" -> toDouble(item);
            case "integer" -> toInteger(name, item, SqlType.INT4);
            case "bigint" -> toInteger(name, item, SqlType.INT8);
            case "number", "decimal" -> toDecimal(method, item);
            case "boolean" -> toBoolean(item);
            case "string" -> toText(item);
            default -> new POJONode(toMoment(method, item));
        };
    }

    static JsonNode arithmetic(String operator, BigDecimal left, BigDecimal right) {
        return Misfit.unless(
                null,
                () -> number(Numerics.decimal(Numerics.of(
                        switch (operator) {
                            case "+" -> left.add(right);
                            case "-" -> left.subtract(right);
                            case "*" -> Numerics.multiply(left, right);
                            case "/" -> Numerics.divide(left, right);
                            default -> Numerics.remainder(left, right);
                        }))));
    }

    static JsonNode number(BigDecimal value) {
        return DecimalNode.valueOf(Numerics.charged(value));
    }

    private static BigDecimal numeric(String method, JsonNode item) {
        if (!item.isNumber()) {
            throw unfit(method);
        }
        return Numerics.charged(item.decimalValue());
    }

    /** A number or a string, read as this type. */
    private static Datum read(String method, JsonNode item, SqlType type) {
        String text =
                item.isTextual() ? item.textValue() : numeric(method, item).toPlainString();
        return Misfit.unless(
                SqlState.NON_NUMERIC_SQL_JSON_ITEM, () -> ValueType.of(type).parse(text));
    }

    private static JsonNode toDouble(JsonNode item) {
        double value =
                Double.longBitsToDouble(read("double", item, SqlType.FLOAT8).word());
        return item.isNumber() ? item : finite("double", Numerics.ofFloat(value, Numerics.FLOAT8_DIGITS));
    }

    private static JsonNode toInteger(String method, JsonNode item, SqlType type) {
        JsonNode whole = item.isNumber() ? number(item.decimalValue().setScale(0, RoundingMode.HALF_UP)) : item;
        return number(BigDecimal.valueOf(read(method, whole, type).word()));
    }

    private static JsonNode toDecimal(Method method, JsonNode item) {
        JsonNode plain = finite(method.name(), read(method.name(), item, SqlType.NUMERIC));
        List<Integer> modifiers = method.arguments().stream()
                .map(argument ->
                        (int) read(method.name(), argument, SqlType.INT4).word())
                .toList();
        return finite(method.name(), read(method.name(), plain, SqlType.named("numeric", modifiers)));
    }

    private static JsonNode finite(String method, Datum value) {
        if (!Numerics.isFinite(value)) {
            throw unfit(method);
        }
        return number(Numerics.decimal(value));
    }

    private static JsonNode toBoolean(JsonNode item) {
        if (item.isTextual() && !Ascii.trim(item.textValue()).equals(item.textValue())) {
            throw unfit("boolean");
        }
        return item.isBoolean()
                ? item
                : BooleanNode.valueOf(read("boolean", item, item.isTextual() ? SqlType.BOOLEAN : SqlType.INT4)
                                .word()
                        != 0);
    }

    private static JsonNode toText(JsonNode item) {
        if (item.isPojo()) {
            return TextNode.valueOf(Moment.of(item).text());
        }
        return TextNode.valueOf(
                item.isTextual() || item.isBoolean()
                        ? item.asText()
                        : numeric("string", item).toPlainString());
    }

    private static Moment toMoment(Method method, JsonNode item) {
        if (!item.isTextual()) {
            throw new Misfit(
                    SqlState.INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION,
                    "jsonpath item method ." + method.name() + "() can only be applied to a string");
        }
        if (method.name().matches("time(_tz)?") || !method.arguments().isEmpty()) {
            throw SqlException.unsupported("." + method.name() + "() in a JSON path"
                    + (method.arguments().isEmpty() ? "" : ", with an argument,"));
        }
        Moment moment = Moment.parse(item.textValue());
        return switch (method.name()) {
            case "date" -> moment.as(TypeKind.DATE);
            case "timestamp" -> moment.as(TypeKind.TIMESTAMP);
            case "timestamp_tz" -> moment.as(TypeKind.TIMESTAMPTZ);
            default -> moment;
        };
    }

    private static Misfit unfit(String method) {
        return new Misfit(
                SqlState.NON_NUMERIC_SQL_JSON_ITEM,
                "jsonpath item method ." + method + "() cannot be applied to this value");
    }
}
