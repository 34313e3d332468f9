// An echo service for checkEchoService. It prints its port.
import http2 from "node:http2";

const settings = { initialWindowSize: 10000, maxConcurrentStreams: 20, headerTableSize: 100 };
const server = http2.createServer({ settings, maxSessionMemory: 100 });
const processedKeys = new Set();
let streamCount = 0;

server.on("stream", (stream, headers) => {
  stream.on("error", () => {}); // A refusal is also an error here.
  streamCount++;
  if (streamCount % 97 === 0) {
    stream.close(http2.constants.NGHTTP2_REFUSED_STREAM);
    return;
  }
  const key = headers["idempotency-key"];
  const status = processedKeys.has(key) ? 409 : 200;
  const endsSession = streamCount % 50 === 0;
  const session = stream.session;
  const chunks = [];
  processedKeys.add(key);
  stream.on("data", (chunk) => chunks.push(chunk));
  stream.on("wantTrailers", () => stream.sendTrailers({ checksum: "none" }));
  stream.on("end", () => {
    stream.additionalHeaders({ ":status": 103 });
    stream.respond({ ":status": status, padding: key }, { waitForTrailers: true });
    stream.end(Buffer.concat(chunks));
    if (endsSession) setImmediate(() => session.close());
  });
});
server.listen(0, "127.0.0.1", () => console.log(String(server.address().port)));
