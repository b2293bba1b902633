package io.freshet.checker.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.BufferedReader;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;

/** The parts that HTTP's reads and events share. */
final class Http {
    static final ObjectMapper JSON = new ObjectMapper();

    private Http() {}

    /** The body of a successful response. An error is thrown with its SQLSTATE, as it would be over SQL. */
    static InputStream body(HttpURLConnection request) throws IOException, SQLException {
        if (request.getResponseCode() == HttpURLConnection.HTTP_OK) {
            return request.getInputStream();
        }
        try (InputStream error = request.getErrorStream()) {
            throw error == null
                    ? new SQLException("status " + request.getResponseCode() + " with no body")
                    : error(JSON.readTree(error));
        }
    }

    static SQLException error(JsonNode body) {
        return new SQLException(body.path("message").asText(), body.path("code").asText());
    }

    static String rowText(JsonNode row) {
        return row.valueStream().map(JsonNode::asText).collect(Collectors.joining("\t"));
    }

    static Map<String, String> readEvent(BufferedReader lines) throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (String line = lines.readLine(); line != null; line = lines.readLine()) {
            if (line.isEmpty()) {
                return fields;
            }
            String[] field = line.split(": ?", 2);
            fields.put(field[0], field.length > 1 ? field[1] : "");
        }
        throw new EOFException("the events ended");
    }
}
