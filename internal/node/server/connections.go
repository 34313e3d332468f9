package server

// CloseIdleConnections closes the connections to other nodes that carry no request.
func (s *Server) CloseIdleConnections() {
	s.transport.CloseIdleConnections()
	s.relay.clientTransport.CloseIdleConnections()
}
