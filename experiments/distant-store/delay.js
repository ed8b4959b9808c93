// Passes requests on to a local store as if it were far away: 30 ms for each, and 80 MB/s on a connection.
const http = require('http');

const [store, port] = [new URL(process.argv[2]), Number(process.argv[3])];
const agent = new http.Agent({keepAlive: true});
const LATENCY_MS = 30;
const BYTES_PER_MS = 80000;
const length = message => Number(message.headers['content-length'] || 0);

http.createServer((request, response) => {
  const began = Date.now();
  const {method, url: path, headers} = request;
  const onward = http.request({host: store.hostname, port: store.port, method, path, headers, agent}, answer => {
    const bytes = length(request) + (method === 'HEAD' ? 0 : length(answer));
    setTimeout(() => {
      response.writeHead(answer.statusCode, answer.headers);
      answer.pipe(response);
    }, Math.max(0, LATENCY_MS + bytes / BYTES_PER_MS - (Date.now() - began)));
  });
  onward.on('error', () => response.destroy());
  request.pipe(onward);
}).listen(port, '127.0.0.1');
