// The TypeScript SDK's client and server, with a session. A server that dies takes its sessions with it.
/* global URL */

import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { mkdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { after, test } from "node:test";

import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StreamableHTTPClientTransport } from "@modelcontextprotocol/sdk/client/streamableHttp.js";
import { McpServer } from "@modelcontextprotocol/sdk/server/mcp.js";
import { StreamableHTTPServerTransport } from "@modelcontextprotocol/sdk/server/streamableHttp.js";
import { CreateMessageRequestSchema } from "@modelcontextprotocol/sdk/types.js";

import { cluster, fund, patience, run, serve, until, wallet } from "../cluster.js";

const PRICES = 'base_fee = "$0.000001"\n[[routes]]\npath = "/mcp"\napi = "mcp"\ntools = { think = "$0.01" }\n';

async function startServer(name) {
  const sessions = new Map();
  let isHeard = false;
  const web = createServer(async (request, response) => {
    let transport = sessions.get(request.headers["mcp-session-id"]);
    if (!transport) {
      const server = new McpServer({ name, version: "1" });
      // With no related request, the server asks on the stream that the client keeps open.
      server.registerTool("think", {}, async () => ({
        content: [(await server.server.createMessage({ messages: [], maxTokens: 9 })).content],
      }));
      transport = new StreamableHTTPServerTransport({
        sessionIdGenerator: randomUUID,
        onsessioninitialized: (id) => sessions.set(id, transport),
        onsessionclosed: (id) => sessions.delete(id),
      });
      await server.connect(transport);
    }
    isHeard ||= request.method === "GET";
    await transport.handleRequest(request, response);
  });
  const stop = () => web.close().closeAllConnections();
  after(stop);
  await once(web.listen(0, "127.0.0.1"), "listening");
  return { url: `http://127.0.0.1:${web.address().port}`, sessions, stop, isHeard: () => isHeard };
}

test("a tool samples its client's model, and a lost session begins anew on the other server", patience, async () => {
  const servers = { a: await startServer("a"), b: await startServer("b") };
  mkdirSync(cluster[1], { mode: 0o700 });
  writeFileSync(`${cluster[1]}/prices.toml`, PRICES);
  await fund(await serve("dev", "--dir", cluster[1], "--backend", servers.a.url, "--backend", servers.b.url));
  const [url] = await serve(...wallet, "serve", "--listen", "127.0.0.1:0");
  const content = { type: "text", text: "a thought" };
  async function connect() {
    const client = new Client({ name: "app", version: "1" }, { capabilities: { sampling: {} } });
    client.setRequestHandler(CreateMessageRequestSchema, () => ({ model: "m", role: "assistant", content }));
    await client.connect(new StreamableHTTPClientTransport(new URL(`${url}/mcp`)));
    const server = servers[client.getServerVersion().name];
    await until(server.isHeard);
    assert.deepEqual((await client.callTool({ name: "think" })).content, [content]);
    return [client, server];
  }
  const [first, lost] = await connect();
  await assert.rejects(first.callTool({ name: "unsold" }), { code: -32602 });
  lost.stop();
  await until(() => first.ping().then(assert.fail, (error) => error.code === 404));
  await first.close();
  const [second, server] = await connect();
  await second.transport.terminateSession();
  await second.close();
  assert.equal(server.sessions.size, 0);
  await until(() => !JSON.parse(run(...wallet, "balance", "--json")).pending);
  const calls = JSON.parse(run(...wallet, "history", "--json")).filter((entry) => entry.kind === "call");
  assert.deepEqual(calls.map((entry) => entry.amount).filter((amount) => amount > 1000), [10_001_000, 10_001_000]);
});
