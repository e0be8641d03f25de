package org.wuhollow.cli.command;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;

/**
 * A contract's JSON, which is serialized token by token. A tree would round its numbers and drop
 * repeated names. An empty {@code text} is null.
 */
record ExactJson(String text) implements JsonSerializable {
  String toPrettyString() throws IOException {
    return Output.JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this);
  }

  @Override
  public void serialize(JsonGenerator generator, SerializerProvider provider) throws IOException {
    try (JsonParser parser = Output.JSON.createParser(text)) {
      if (parser.nextToken() == null) {
        generator.writeNull();
        return;
      }
      do {
        if (parser.currentToken().isNumeric()) {
          generator.writeNumber(parser.getText());
        } else {
          generator.copyCurrentEvent(parser);
        }
      } while (!parser.getParsingContext().inRoot() && parser.nextToken() != null);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "a second value follows the first");
      }
    } catch (JsonParseException e) {
      throw JsonMappingException.from(
          generator, "the contract's result is not JSON: " + e.getOriginalMessage());
    }
  }

  @Override
  public void serializeWithType(
      JsonGenerator generator, SerializerProvider provider, TypeSerializer typeSerializer)
      throws IOException {
    serialize(generator, provider);
  }
}
