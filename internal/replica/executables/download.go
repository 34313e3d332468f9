package executables

import "github.com/gendry-freight/reprise/internal/platform"

// DownloadContent returns the verified content of an executable that source stores. It keeps no file.
func (s *Store) DownloadContent(digest Digest, source platform.NodeID, done func([]byte, error)) {
	path := s.getFile(digest).path + ".copy"
	s.config.Transfer.Download(source, GetRelativePath(digest), path, func(err error) {
		s.config.Loop.Submit(platform.QueueTransfer, func() func() {
			defer s.removeFile(path)
			var content []byte
			if err == nil {
				content, err = s.readFile(path, digest)
			}
			return func() { done(content, err) }
		})
	})
}
