package io.freshet.kafka.decode;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.freshet.core.Check;
import io.freshet.kafka.access.WebService;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * The schemas of a registry with Confluent's HTTP interface. One thread fetches them, before any decode. A registry that doesn't answer
 * is waited for, and never makes a record bad.
 */
public final class Registry implements AutoCloseable {
    /** A zero, and the schema's id. */
    private static final int PREFIX_BYTES = 5;

    private static final int NO_SUCH_SCHEMA = 40403;
    private static final int MOST_KEPT = 1000;
    private static final int MOST_REFERENCES = 200;

    private final WebService service;
    private final Map<Integer, Schema> schemas = new HashMap<>();
    private final Map<Integer, String> refusals = new HashMap<>();

    public Registry(WebService service) {
        this.service = service;
    }

    /** Fails unless it is a registry that accepts the login. */
    public void check() throws IOException {
        fetch(Integer.MAX_VALUE);
    }

    /** Call it between batches. An id that had no schema may get one. */
    public void tidy() {
        refusals.clear();
        if (schemas.size() > MOST_KEPT) {
            schemas.clear();
        }
    }

    @Override
    public void close() {
        service.close();
    }

    /** Gets what {@link #read} will need for these bytes. */
    void prepare(byte @Nullable [] framed) throws IOException {
        if (framed != null
                && isFramed(framed)
                && !schemas.containsKey(idOf(framed))
                && !refusals.containsKey(idOf(framed))) {
            fetch(idOf(framed));
        }
    }

    @Nullable
    Object read(byte[] framed) {
        if (!isFramed(framed)) {
            throw new BadRecord("it does not begin with a zero and the id of a schema");
        }
        Schema schema = schemas.get(idOf(framed));
        if (schema == null) {
            throw new BadRecord(Check.notNull(refusals.get(idOf(framed)), "the registry's answer"));
        }
        return AvroValues.read(schema, framed, PREFIX_BYTES);
    }

    private void fetch(int id) throws IOException {
        WebService.Answer answer = service.get("/schemas/ids/" + id);
        if (answer.status() == 404 && answer.body().path("error_code").asInt() == NO_SUCH_SCHEMA) {
            refusals.put(id, "the registry has no schema " + id);
            return;
        }
        try {
            schemas.put(
                    id,
                    parse(
                            answer,
                            new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false),
                            new HashSet<>()));
        } catch (AvroRuntimeException | NumberFormatException | BadRecord e) {
            refusals.put(id, "schema " + id + " can't be used: " + e.getMessage());
        }
    }

    private Schema parse(WebService.Answer answer, Schema.Parser parser, Set<String> seen) throws IOException {
        JsonNode body = answer.body();
        if (answer.status() != 200 || !body.path("schema").isTextual()) {
            throw new IOException("it answered " + answer.status() + ", with no schema");
        }
        if (!body.path("schemaType").asText("AVRO").equals("AVRO")) {
            throw new BadRecord("it is not Avro, but " + body.path("schemaType").asText());
        }
        for (JsonNode reference : body.path("references")) {
            String path = "/subjects/"
                    + URLEncoder.encode(reference.path("subject").asText(), UTF_8)
                            .replace("+", "%20") + "/versions/"
                    + reference.path("version").asInt() + "?deleted=true";
            if (seen.size() == MOST_REFERENCES) {
                throw new BadRecord("it refers to over " + MOST_REFERENCES + " others");
            } else if (seen.add(path)) {
                parse(service.get(path), parser, seen);
            }
        }
        return parser.parse(body.path("schema").textValue());
    }

    private static boolean isFramed(byte[] bytes) {
        return bytes.length >= PREFIX_BYTES && bytes[0] == 0;
    }

    private static int idOf(byte[] framed) {
        return ByteBuffer.wrap(framed).getInt(1);
    }
}
