// Loaded into mocha by OutsideSuiteIT. It lets the suite reach one loopback port and nothing else, and saves what each
// test sends there, as it is on the wire, in a file of its own.
'use strict';

const fs = require('fs');
const net = require('net');
const path = require('path');

const port = Number(process.env.TAP_PORT);
let tests = 0;

const connect = net.Socket.prototype.connect;
net.Socket.prototype.connect = function (...args) {
  const target = Array.isArray(args[0]) ? args[0][0] : args[0];
  if (target.host !== '127.0.0.1' || Number(target.port) !== port) {
    process.nextTick(() => this.destroy(new Error('only the test server may be reached')));
    return this;
  }
  const socket = connect.apply(this, args);
  const write = socket.write;
  socket.write = function (bytes, ...rest) {
    fs.appendFileSync(path.join(process.env.TAP_FOLDER, String(tests).padStart(6, '0')), bytes);
    return write.call(this, bytes, ...rest);
  };
  return socket;
};

exports.mochaHooks = {
  beforeEach() {
    tests++;
  },
};
