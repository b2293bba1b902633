package io.freshet.core;

import io.freshet.core.codec.Tag;
import java.util.Arrays;
import java.util.Map;
import java.util.stream.Collectors;

/** The SQLSTATE codes that Freshet reports, under PostgreSQL's names for them. */
public enum SqlState {
    @Tag(1)
    SUCCESSFUL_COMPLETION("00000"),
    @Tag(130)
    WARNING("01000"),
    @Tag(131)
    DUPLICATE_FUNCTION("42723"),
    @Tag(132)
    INVALID_FUNCTION_DEFINITION("42P13"),
    @Tag(2)
    CONNECTION_FAILURE("08006"),
    @Tag(3)
    PROTOCOL_VIOLATION("08P01"),
    @Tag(4)
    FEATURE_NOT_SUPPORTED("0A000"),
    @Tag(5)
    INVALID_GRANT_OPERATION("0LP01"),
    @Tag(6)
    CARDINALITY_VIOLATION("21000"),
    @Tag(7)
    DATA_EXCEPTION("22000"),
    @Tag(8)
    STRING_DATA_RIGHT_TRUNCATION("22001"),
    @Tag(9)
    NUMERIC_VALUE_OUT_OF_RANGE("22003"),
    @Tag(10)
    NULL_VALUE_NOT_ALLOWED("22004"),
    @Tag(11)
    INVALID_DATETIME_FORMAT("22007"),
    @Tag(12)
    DATETIME_FIELD_OVERFLOW("22008"),
    @Tag(13)
    INVALID_TIME_ZONE_DISPLACEMENT_VALUE("22009"),
    @Tag(14)
    SUBSTRING_ERROR("22011"),
    @Tag(15)
    DIVISION_BY_ZERO("22012"),
    @Tag(16)
    INVALID_PRECEDING_OR_FOLLOWING_SIZE("22013"),
    @Tag(17)
    INVALID_ARGUMENT_FOR_NTILE_FUNCTION("22014"),
    @Tag(18)
    INVALID_ARGUMENT_FOR_NTH_VALUE_FUNCTION("22016"),
    @Tag(19)
    INTERVAL_FIELD_OVERFLOW("22015"),
    @Tag(20)
    INVALID_REGULAR_EXPRESSION("2201B"),
    @Tag(21)
    INVALID_ARGUMENT_FOR_LOGARITHM("2201E"),
    @Tag(22)
    INVALID_ARGUMENT_FOR_POWER_FUNCTION("2201F"),
    @Tag(23)
    INVALID_ARGUMENT_FOR_WIDTH_BUCKET_FUNCTION("2201G"),
    @Tag(24)
    INVALID_ROW_COUNT_IN_LIMIT_CLAUSE("2201W"),
    @Tag(25)
    INVALID_ROW_COUNT_IN_RESULT_OFFSET_CLAUSE("2201X"),
    @Tag(26)
    CHARACTER_NOT_IN_REPERTOIRE("22021"),
    @Tag(27)
    INVALID_PARAMETER_VALUE("22023"),
    @Tag(28)
    INVALID_USE_OF_ESCAPE_CHARACTER("2200C"),
    @Tag(29)
    INVALID_ESCAPE_SEQUENCE("22025"),
    @Tag(30)
    ARRAY_SUBSCRIPT_ERROR("2202E"),
    @Tag(200)
    INVALID_ARGUMENT_FOR_SQL_JSON_DATETIME_FUNCTION("22031"),
    @Tag(201)
    INVALID_SQL_JSON_SUBSCRIPT("22033"),
    @Tag(202)
    NON_NUMERIC_SQL_JSON_ITEM("22036"),
    @Tag(203)
    SINGLETON_SQL_JSON_ITEM_REQUIRED("22038"),
    @Tag(204)
    SQL_JSON_ARRAY_NOT_FOUND("22039"),
    @Tag(205)
    SQL_JSON_MEMBER_NOT_FOUND("2203A"),
    @Tag(206)
    SQL_JSON_NUMBER_NOT_FOUND("2203B"),
    @Tag(207)
    SQL_JSON_OBJECT_NOT_FOUND("2203C"),
    @Tag(31)
    INVALID_TEXT_REPRESENTATION("22P02"),
    @Tag(32)
    INVALID_BINARY_REPRESENTATION("22P03"),
    @Tag(33)
    BAD_COPY_FILE_FORMAT("22P04"),
    @Tag(34)
    UNTRANSLATABLE_CHARACTER("22P05"),
    @Tag(35)
    NOT_NULL_VIOLATION("23502"),
    @Tag(36)
    UNIQUE_VIOLATION("23505"),
    @Tag(37)
    CHECK_VIOLATION("23514"),
    @Tag(38)
    ACTIVE_SQL_TRANSACTION("25001"),
    @Tag(39)
    READ_ONLY_SQL_TRANSACTION("25006"),
    @Tag(40)
    NO_ACTIVE_SQL_TRANSACTION("25P01"),
    @Tag(41)
    IN_FAILED_SQL_TRANSACTION("25P02"),
    @Tag(42)
    IDLE_IN_TRANSACTION_SESSION_TIMEOUT("25P03"),
    @Tag(43)
    INVALID_SQL_STATEMENT_NAME("26000"),
    @Tag(44)
    INVALID_SAVEPOINT_SPECIFICATION("3B001"),
    @Tag(45)
    INVALID_AUTHORIZATION_SPECIFICATION("28000"),
    @Tag(46)
    INVALID_PASSWORD("28P01"),
    @Tag(47)
    DEPENDENT_OBJECTS_STILL_EXIST("2BP01"),
    @Tag(48)
    INVALID_CURSOR_NAME("34000"),
    @Tag(49)
    INVALID_CATALOG_NAME("3D000"),
    @Tag(50)
    INVALID_SCHEMA_NAME("3F000"),
    @Tag(51)
    SERIALIZATION_FAILURE("40001"),
    @Tag(240)
    DEADLOCK_DETECTED("40P01"),
    @Tag(52)
    STATEMENT_COMPLETION_UNKNOWN("40003"),
    @Tag(53)
    INSUFFICIENT_PRIVILEGE("42501"),
    @Tag(54)
    SYNTAX_ERROR("42601"),
    @Tag(55)
    DUPLICATE_COLUMN("42701"),
    @Tag(56)
    AMBIGUOUS_COLUMN("42702"),
    @Tag(57)
    UNDEFINED_COLUMN("42703"),
    @Tag(58)
    UNDEFINED_OBJECT("42704"),
    @Tag(59)
    DUPLICATE_OBJECT("42710"),
    @Tag(60)
    DUPLICATE_ALIAS("42712"),
    @Tag(61)
    AMBIGUOUS_FUNCTION("42725"),
    @Tag(62)
    GROUPING_ERROR("42803"),
    @Tag(63)
    DATATYPE_MISMATCH("42804"),
    @Tag(64)
    WRONG_OBJECT_TYPE("42809"),
    @Tag(65)
    CANNOT_COERCE("42846"),
    @Tag(66)
    UNDEFINED_FUNCTION("42883"),
    @Tag(67)
    RESERVED_NAME("42939"),
    @Tag(68)
    UNDEFINED_TABLE("42P01"),
    @Tag(69)
    UNDEFINED_PARAMETER("42P02"),
    @Tag(70)
    DUPLICATE_CURSOR("42P03"),
    @Tag(71)
    DUPLICATE_PREPARED_STATEMENT("42P05"),
    @Tag(72)
    DUPLICATE_SCHEMA("42P06"),
    @Tag(73)
    DUPLICATE_TABLE("42P07"),
    @Tag(74)
    AMBIGUOUS_PARAMETER("42P08"),
    @Tag(75)
    AMBIGUOUS_ALIAS("42P09"),
    @Tag(76)
    INVALID_COLUMN_REFERENCE("42P10"),
    @Tag(77)
    INVALID_TABLE_DEFINITION("42P16"),
    @Tag(78)
    INVALID_OBJECT_DEFINITION("42P17"),
    @Tag(79)
    INDETERMINATE_DATATYPE("42P18"),
    @Tag(80)
    INVALID_RECURSION("42P19"),
    @Tag(81)
    WINDOWING_ERROR("42P20"),
    @Tag(82)
    COLLATION_MISMATCH("42P21"),
    @Tag(83)
    INDETERMINATE_COLLATION("42P22"),
    @Tag(84)
    DISK_FULL("53100"),
    @Tag(85)
    OUT_OF_MEMORY("53200"),
    @Tag(86)
    TOO_MANY_CONNECTIONS("53300"),
    @Tag(87)
    PROGRAM_LIMIT_EXCEEDED("54000"),
    @Tag(88)
    STATEMENT_TOO_COMPLEX("54001"),
    @Tag(89)
    TOO_MANY_COLUMNS("54011"),
    @Tag(90)
    OBJECT_NOT_IN_PREREQUISITE_STATE("55000"),
    @Tag(91)
    CANT_CHANGE_RUNTIME_PARAM("55P02"),
    @Tag(230)
    LOCK_NOT_AVAILABLE("55P03"),
    @Tag(92)
    QUERY_CANCELED("57014"),
    @Tag(93)
    ADMIN_SHUTDOWN("57P01"),
    @Tag(94)
    CANNOT_CONNECT_NOW("57P03"),
    @Tag(95)
    IO_ERROR("58030"),
    @Tag(96)
    SNAPSHOT_TOO_OLD("72000"),
    @Tag(97)
    INTERNAL_ERROR("XX000");

    private static final Map<String, SqlState> BY_CODE =
            Arrays.stream(values()).collect(Collectors.toUnmodifiableMap(SqlState::code, state -> state));

    private final String code;

    SqlState(String code) {
        this.code = code;
    }

    public static SqlState ofCode(String code) {
        return BY_CODE.getOrDefault(code, INTERNAL_ERROR);
    }

    /** The five characters that a client sees. */
    public String code() {
        return code;
    }

    /** Whether it says that a value is wrong, and not that something is unsupported or too big. */
    public boolean isDataException() {
        return code.startsWith("22");
    }
}
